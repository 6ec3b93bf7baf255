#include "store/supervisor/verification.hpp"

#include "common/core/error.hpp"
#include "common/runtime/daemon.hpp"
#include "store/etcd/methods.hpp"
#include "store/etcd/transaction_codec.hpp"
#include "store/etcd/value_checksum.hpp"

namespace zomara {
namespace {

using Range = etcd::ResponseOp::Range;

constexpr Duration call_timeout = 5s;
constexpr Duration lag_timeout = 2s;
constexpr std::int64_t max_page_size = 512;
constexpr const char* end_key = "\xff";

RpcResult<Range> read_range(EtcdTarget target, const std::string& begin, const std::string& end,
                            std::int64_t limit, std::int64_t revision) {
  etcd::RequestOp::Range request;
  request.set_key(begin);
  request.set_range_end(end);
  request.set_limit(limit);
  request.set_revision(revision);
  request.set_is_serializable(true);
  return target.client->call_target(target.index, etcd::range_method, request, call_timeout);
}

void add_entries(const Range& range, StoreContent& content) {
  for (const etcd::ResponseOp::KeyValue& entry : range.entries()) {
    content[entry.key()] = {entry.mod_revision(), compute_value_checksum(entry.value())};
  }
}

/// `revision` 0 is the newest.
RpcResult<ContentPage> read_page(EtcdTarget target, const std::string& begin,
                                 const std::string& end, std::int64_t limit,
                                 std::int64_t revision) {
  const RpcResult<Range> values = read_range(target, begin, end, limit, revision);
  if (!values.response) {
    return {.error = values.error};
  }
  const Range& range = *values.response;
  const bool has_more = range.has_more() && !range.entries().empty();
  ContentPage page{begin, has_more ? range.entries().rbegin()->key() + '\0' : end,
                   revision == 0 ? range.header().revision() : revision};
  const RpcResult<Range> checksums =
      read_range(target, get_checksum_key(begin), get_checksum_key(page.end), 0, page.revision);
  if (!checksums.response) {
    return {.error = checksums.error};
  }
  add_entries(range, page.content);
  add_entries(*checksums.response, page.content);
  return {std::move(page)};
}

std::vector<ValueSummary> list_values(const std::vector<StoreContent>& copies,
                                      const std::string& key) {
  std::vector<ValueSummary> values;
  for (const StoreContent& copy : copies) {
    if (const auto entry = copy.find(key); entry != copy.end()) {
      values.push_back(entry->second);
    }
  }
  return values;
}

void add_checksum(const std::string& key, const ValueSummary& value, etcd::TxnRequest& request) {
  // Each member evaluates the comparison on its own copy, so it must not depend on the value.
  etcd::Compare& compare = *request.add_compare();
  compare.set_key(key);
  compare.set_target(etcd::Compare::MOD);
  compare.set_mod_revision(value.mod_revision);
  etcd::RequestOp::Put& put = *request.add_success()->mutable_put();
  put.set_key(get_checksum_key(key));
  put.set_value(value.checksum);
}

}  // namespace

StoreContent read_content(EtcdTarget target,
                          const std::function<void(const ContentPage&)>& visit_page) {
  StoreContent content;
  std::int64_t page_size = max_page_size;
  for (std::string begin = first_data_key; begin != end_key;) {
    RpcResult<ContentPage> page = read_page(target, begin, end_key, page_size, 0);
    if (page.response) {
      if (visit_page) {
        visit_page(*page.response);
      }
      content.merge(page.response->content);
      begin = page.response->end;
    } else if (page_size > 1) {
      page_size /= 8;  // The response may have exceeded the size limit.
    } else {
      throw InputError("cannot read the store's data: {}", page.error);
    }
  }
  return content;
}

StoreContent reread_page(EtcdTarget target, const ContentPage& page) {
  const auto deadline = std::chrono::steady_clock::now() + lag_timeout;
  while (true) {
    RpcResult<ContentPage> copy = read_page(target, page.begin, page.end, 0, page.revision);
    if (copy.response) {
      return std::move(copy.response->content);
    }
    if (std::chrono::steady_clock::now() > deadline || wait_for_stop(10ms)) {
      throw InputError("cannot read revision {} from store:{}: {}", page.revision, target.index,
                       copy.error);
    }
  }
}

void store_agreed_checksums(EtcdTarget leader, const std::vector<std::string>& keys,
                            const std::vector<StoreContent>& copies, std::size_t member_count) {
  const auto send_request = [&](const etcd::TxnRequest& request) {
    return !is_stop_requested() &&
           leader.client->call_target(leader.index, etcd::txn_method, request, call_timeout)
               .response;
  };
  etcd::TxnRequest request;
  bool has_difference = false;
  for (const std::string& key : keys) {
    const std::vector<ValueSummary> values = list_values(copies, key);
    const auto agreed = std::ranges::find_if(values, [&](const ValueSummary& value) {
      return std::cmp_greater_equal(std::ranges::count(values, value), get_majority(member_count));
    });
    if (agreed != values.end()) {
      add_checksum(key, *agreed, request);
      has_difference |= std::cmp_less(std::ranges::count(values, *agreed), values.size());
    }
    if (request.success_size() == max_transaction_operations &&
        !send_request(std::exchange(request, {}))) {
      return;
    }
  }
  if (!request.success().empty()) {
    send_request(request);
  }
  if (has_difference) {
    send_request(encode_transaction({.puts = {{verification_key, "1"}}}));
  }
}

}  // namespace zomara
