#include "ops/deployment/iec104_plan.hpp"

#include <arpa/inet.h>

#include <openssl/pem.h>

#include "common/config/fields.hpp"
#include "common/input/files.hpp"
#include "common/protocol/event_cursor_limits.hpp"
#include "ops/deployment/deployment.hpp"
#include "ops/deployment/unique_name.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_address_count = 8;

std::vector<std::string> read_addresses(const TomlTable& table,
                                        const std::vector<Iec104Master>& others) {
  std::vector<std::string> addresses = table.get_strings("addresses");
  if (addresses.empty() || addresses.size() > max_address_count) {
    table.throw_error("addresses", fmt::format("addresses must list 1 to {} IPv4 addresses, got {}",
                                               max_address_count, addresses.size()));
  }
  for (const std::string& address : addresses) {
    if (in_addr parsed{};
        ::inet_pton(AF_INET, address.c_str(), &parsed) != 1 || parsed.s_addr == INADDR_ANY) {
      table.throw_error("addresses",
                        fmt::format("addresses must contain hosts' IPv4 addresses without leading "
                                    "zeros, got \"{}\"",
                                    address));
    }
    for (const Iec104Master& other : others) {
      if (std::ranges::count(other.addresses, address) > 0) {
        table.throw_error("addresses", fmt::format("address {} already belongs to master \"{}\"",
                                                   address, other.name));
      }
    }
  }
  return addresses;
}

/// Returns the certificates of the file, without any private key that it also holds.
std::string read_certificates(const TomlTable& table, const std::filesystem::path& path) {
  const std::filesystem::path file = read_path_field(table, "certificate", path);
  if (file.empty()) {
    table.throw_error("certificate",
                      "with tls = true, certificate must name the PEM file of the master's "
                      "certificate or of its issuer's");
  }
  const std::string text = read_file(file);
  using Buffer = std::unique_ptr<BIO, decltype(&BIO_free)>;
  const Buffer input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  const Buffer output(BIO_new(BIO_s_mem()), BIO_free);
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    PEM_write_bio_X509(output.get(), certificate);
    X509_free(certificate);
  }
  char* data = nullptr;
  const long size = BIO_get_mem_data(output.get(), &data);
  if (size <= 0) {
    table.throw_error("certificate", fmt::format("{} has no PEM certificate", file.string()));
  }
  return {data, static_cast<std::size_t>(size)};
}

/// Returns an empty string if `key` is absent.
std::string read_account(const TomlTable& table, std::string_view key, Access role,
                         const std::vector<AccountPlan>& accounts) {
  if (!table.contains(key)) {
    return {};
  }
  const std::string name = table.get_string(key);
  const auto index = find_by_name<std::size_t>(accounts, name);
  if (!index || accounts[*index].role != role) {
    table.throw_error(key, fmt::format(R"({} must name an [[account]] with role = "{}", got "{}")",
                                       key, account_role_names.at(to_index(role)), name));
  }
  return accounts[*index].name;
}

std::map<NodeId, std::uint16_t> assign_ports(const TomlTable& table, std::size_t first_port,
                                             const std::vector<HostPlan>& hosts) {
  std::map<NodeId, std::string> addresses;
  for (const HostPlan& host : hosts) {
    for (const NodeId node : host.nodes) {
      if (node.role == Role::coordinator) {
        addresses[node] = host.address;
      }
    }
  }
  std::map<std::string, std::size_t> counts;
  std::map<NodeId, std::uint16_t> ports;
  for (const auto& entry : addresses) {
    const std::size_t port = first_port + counts[entry.second]++;
    const bool is_taken = std::ranges::any_of(hosts, [&](const HostPlan& host) {
      return host.address == entry.second && port >= host.first_port &&
             port < host.first_port + host.count_ports();
    });
    if (is_taken || port > 65535) {
      table.throw_error("port",
                        fmt::format("port {} of {} {}", port, to_string(entry.first),
                                    is_taken ? "is among a host's ports" : "exceeds 65535"));
    }
    ports[entry.first] = port;
  }
  return ports;
}

}  // namespace

Iec104Config Iec104Plan::make_config(NodeId coordinator,
                                     const std::map<std::string, std::string>& tokens) const {
  Iec104Config result = config;
  result.port = ports.at(coordinator);
  const auto get_token = [&](const std::string& name) {
    return name.empty() ? "" : tokens.at(name);
  };
  for (std::size_t index = 0; index < accounts.size(); ++index) {
    result.masters[index].command_token = get_token(accounts[index].command_account);
    result.masters[index].telemetry_token = get_token(accounts[index].telemetry_account);
  }
  return result;
}

Iec104Plan read_iec104_plan(const TomlTable& table, const Deployment& deployment,
                            const std::filesystem::path& path) {
  Iec104Plan plan{
      read_iec104_settings(table, !Endpoint{deployment.hosts.front().address}.is_loopback())};
  plan.ports = assign_ports(table, plan.config.port, deployment.hosts);
  const std::vector<TomlTable> tables = table.get_tables("master");
  table.reject_unknown_keys();
  if (tables.empty() || tables.size() > max_master_count) {
    table.throw_error("master",
                      fmt::format("expected 1 to {} [[iec104.master]] tables", max_master_count));
  }
  std::vector<Iec104Master>& masters = plan.config.masters;
  for (const TomlTable& entry : tables) {
    Iec104Master master{read_unique_name(entry, masters), read_addresses(entry, masters)};
    if (plan.config.uses_tls) {
      master.certificate_pem = read_certificates(entry, path);
    } else if (entry.contains("certificate")) {
      entry.throw_error("certificate", "certificate needs tls = true in [iec104]");
    }
    masters.push_back(std::move(master));
    plan.accounts.push_back(
        {read_account(entry, "command_account", Access::operator_role, deployment.accounts),
         read_account(entry, "telemetry_account", Access::scada, deployment.accounts)});
    entry.reject_unknown_keys();
  }
  return plan;
}

}  // namespace zomara
