#include "common/curl/transfer.hpp"

#include <cstdlib>
#include <memory>

#include <curl/curl.h>
#include <fmt/core.h>

namespace zomara {
namespace {

constexpr const char* loopback_hosts = "127.0.0.1,localhost";

struct Transfer {
  const UrlRequest& request;
  const std::atomic<bool>& is_cancelled;
  UrlResult result;
};

/// A result below `size * count` cancels the transfer.
std::size_t append_response(char* data, std::size_t size, std::size_t count, void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  if (const std::optional<std::size_t> max_size = transfer.request.max_response_size) {
    if (transfer.result.body.size() + size * count > *max_size) {
      transfer.result.error = fmt::format("The response exceeds {} bytes", *max_size);
      return 0;
    }
    transfer.result.body.append(data, size * count);
  }
  return size * count;
}

/// A result other than 0 cancels the transfer.
int check_cancellation(void* context, curl_off_t /*download_size*/, curl_off_t /*downloaded_size*/,
                       curl_off_t /*upload_size*/, curl_off_t /*uploaded_size*/) {
  return static_cast<Transfer*>(context)->is_cancelled ? 1 : 0;
}

/// libcurl reads neither variable once `CURLOPT_NOPROXY` is set.
std::string list_direct_hosts() {
  for (const char* name : {"no_proxy", "NO_PROXY"}) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
    if (const char* hosts = std::getenv(name); hosts != nullptr && *hosts != '\0') {
      // The wildcard is valid only as the whole list.
      return std::string_view(hosts) == "*" ? hosts : fmt::format("{},{}", loopback_hosts, hosts);
    }
  }
  return loopback_hosts;
}

}  // namespace

UrlResult transfer_url(const UrlRequest& request, const std::atomic<bool>& is_cancelled) {
  [[maybe_unused]] static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> owner(curl_easy_init(),
                                                                  curl_easy_cleanup);
  // libcurl omits a header that has no value.
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(
          curl_slist_append(nullptr, ("Content-Type: " + request.content_type).c_str()),
          ("Authorization: " + request.authorization).c_str()),
      curl_slist_free_all);
  Transfer transfer{request, is_cancelled};
  CURL* handle = owner.get();
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_NOPROXY, list_direct_hosts().c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  if (!request.content_type.empty()) {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.c_str());
  }
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(request.timeout / 1ms));
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_cancellation);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &transfer);
  const CURLcode code = curl_easy_perform(handle);
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  // If the body is discarded, a final status is the whole response.
  if (code == CURLE_OK || (!request.max_response_size && status >= 200)) {
    transfer.result.status = status;
  } else if (transfer.result.error.empty()) {
    transfer.result.error = curl_easy_strerror(code);
  }
  return transfer.result;
}

}  // namespace zomara
