#include "ops/cli/session.hpp"

#include <algorithm>
#include <cstdlib>
#include <random>
#include <regex>

#include "common/input/files.hpp"
#include "common/protocol/log_limits.hpp"

namespace zomara::cli {
namespace {

/// The extra second allows for a status from a coordinator whose clock is ahead of the leader's.
constexpr double min_retained_s = to_seconds(min_trim_age + 1s);

/// It fits in the HTTP server's `max_header_size`.
constexpr std::size_t max_token_size = 15'000;

/// The id ends with the time of issue, so that a repeat has the time of the first attempt.
std::string generate_request_id(double issued_s) {
  std::random_device source;
  return fmt::format("cli-{:08x}{:08x}{:08x}@{:.3f}", source(), source(), source(), issued_s);
}

std::optional<double> parse_issue_time_s(const std::string& request_id) {
  std::smatch match;
  return std::regex_match(request_id, match, std::regex(R"(cli-[0-9a-f]{24}@(\d{1,12}\.\d{3}))"))
             ? std::optional(std::stod(match[1]))
             : std::nullopt;
}

/// $ZOMARA_TOKEN is for a file that has no token. With two tokens, the account is ambiguous.
ClientConfig load_credentials(const std::string& path) {
  ClientConfig config = load_client_config(path);
  if (const char* token = std::getenv("ZOMARA_TOKEN"); token != nullptr && *token != '\0') {
    if (!config.token.empty() && config.token != token) {
      throw InputError(
          "ZOMARA_TOKEN and the client file have different tokens: unset ZOMARA_TOKEN to use the "
          "file's account, or use oidc.toml");
    }
    config.token = token;
    if (!is_header_text(config.token, max_token_size)) {
      throw InputError("ZOMARA_TOKEN must have at most {} ASCII characters, and no space",
                       max_token_size);
    }
  }
  if (config.token.empty()) {
    throw InputError("the client file has no token: run export ZOMARA_TOKEN=$(zomara sign-in)");
  }
  return config;
}

}  // namespace

Session::Session(SessionOptions options)
    : options_(std::move(options)),
      client_(load_credentials(options_.config_path), from_seconds(options_.timeout_s)) {
  client_.select_leader();
}

void Session::print_response(const Json& response, Formatter format_text) const {
  fmt::print("{}", options_.is_json ? response.dump(2) + '\n' : format_text(response));
}

void Session::print_newest(const std::string& path, std::size_t max_count, Formatter format_text) {
  if (max_count == 0) {
    return print_response(client_.get_all_records(path), format_text);
  }
  print_response(client_.get_newest_records(path, max_count), format_text);
}

bool Session::run_command(const std::string& path, Json body) {
  if (!options_.note.empty()) {
    body["note"] = options_.note;
  }
  const std::optional<double> first_issued_s =
      options_.issued_s ? options_.issued_s : parse_issue_time_s(options_.request_id);
  // Each read so far may have waited for a failover. In doubt an abort is the later command, and
  // any other is the earlier one, so that switching stops.
  const Json outcome = send_command(
      path, std::move(body), options_.request_id,
      first_issued_s ? *first_issued_s : read_sample_time_s(start_time_, path == "/abort"));
  print_response(outcome, format_outcome);
  return outcome.at("accepted");
}

bool Session::archive_records(const std::string& path, double retained_days) {
  const double before_s = client_.get_status().at("time_s").get<double>() -
                          std::max(retained_days * 86'400, min_retained_s);
  const Json archive = {{"format_version", 1},
                        {"log", client_.get_all_records("/log").at("items")},
                        {"closings", client_.get_all_records("/closings").at("items")},
                        {"audit", client_.get_all_records("/audit").at("items")}};
  const std::filesystem::path temporary_path = get_temporary_path(path);
  write_durable_file(temporary_path, archive.dump() + '\n');
  publish_new_file(temporary_path, path);
  Json outcome;
  std::size_t command_count = 0;
  do {  // Each command deletes a limited number of records.
    try {
      outcome = send_trim(before_s);
    } catch (const UnavailableError& error) {
      throw UnavailableError(
          "{}\nThe store may have been trimmed. Keep {}, and archive again to a new file.",
          error.what(), path);
    }
    ++command_count;
  } while (outcome.at("accepted"));
  // A refusal after an accepted trim is no refusal of the archive: its file is now the only copy.
  if (const bool is_complete = outcome.at("reason") == "nothing_to_trim";
      is_complete || command_count > 1) {
    const std::string result =
        !is_complete ? "Trimmed part of the store. " + outcome.at("message").get<std::string>()
        : command_count > 1 ? "Trimmed the store."
                            : "Nothing could be trimmed.";
    outcome.update(
        {{"accepted", true},
         {"reason", nullptr},
         {"message",
          fmt::format("Saved {} log entries and {} audit entries to {}, with {} closings. {}",
                      archive["log"].size(), archive["audit"].size(), path,
                      archive["closings"].size(), result)}});
  }
  print_response(outcome, format_outcome);
  return outcome.at("accepted");
}

Json Session::send_trim(double before_s) {
  constexpr const char* closings_key = "should_trim_closings";
  const double issued_s = read_sample_time_s(std::chrono::steady_clock::now());
  Json body = {{"before_s", before_s},
               {closings_key, true},
               {"request_id", generate_request_id(issued_s)},
               {"issued_s", issued_s}};
  try {
    return client_.post_json("/trim", body);
  } catch (const InputError& error) {
    if (std::string_view(error.what()).find(closings_key) == std::string_view::npos) {
      throw;
    }
  }
  body.erase(closings_key);  // A leader of an earlier build rejects it, and always trims closings.
  return client_.post_json("/trim", body);
}

double Session::read_sample_time_s(MonotonicTime local_time, bool is_upper_bound) {
  const double time_s = client_.get_status().at("time_s");
  return time_s - to_seconds((is_upper_bound ? client_.get_attempt_time()
                                             : std::chrono::steady_clock::now()) -
                             local_time);
}

Json Session::send_command(const std::string& path, Json body, std::string request_id,
                           double issued_s) {
  if (request_id.empty()) {
    request_id = generate_request_id(issued_s);
  }
  body["request_id"] = request_id;
  body["issued_s"] = issued_s;
  try {
    return client_.post_json(path, body);
  } catch (const UnavailableError& error) {
    throw UnavailableError(
        "{}\nThe command may have taken effect. To repeat it safely, add --request-id {}{}",
        error.what(), request_id,
        parse_issue_time_s(request_id) ? "" : fmt::format(" --issued-s {:.3f}", issued_s));
  }
}

}  // namespace zomara::cli
