#include "cli/session.hpp"

#include <random>

namespace zomara::cli {
namespace {

std::string generate_request_id() {
  std::random_device source;
  return fmt::format("cli-{:08x}{:08x}{:08x}", source(), source(), source());
}

}  // namespace

Session::Session(SessionOptions options)
    : options_(std::move(options)),
      client_(load_client_config(options_.config_path), from_seconds(options_.timeout_s)) {
  client_.select_leader();
}

void Session::print_response(const Json& response, Formatter format_text) const {
  fmt::print("{}", options_.is_json ? response.dump(2) + '\n' : format_text(response));
}

void Session::print_newest(const std::string& path, std::size_t max_count, Formatter format_text) {
  const std::size_t total_count = client_.get_json(path + "?limit=0").at("total_count");
  const std::size_t offset = max_count == 0 ? 0 : total_count - std::min(total_count, max_count);
  print_response(client_.get_pages(path, max_count, offset), format_text);
}

bool Session::run_command(const std::string& path, Json body) {
  const std::string request_id =
      options_.request_id.empty() ? generate_request_id() : options_.request_id;
  body["request_id"] = request_id;
  body["operator"] = options_.operator_name;
  try {
    const Json outcome = client_.post_json(path, body);
    print_response(outcome, format_outcome);
    return outcome.at("accepted");
  } catch (const UnavailableError& error) {
    throw UnavailableError(
        "{}\nThe command may have taken effect. To repeat it safely, add --request-id {}",
        error.what(), request_id);
  }
}

}  // namespace zomara::cli
