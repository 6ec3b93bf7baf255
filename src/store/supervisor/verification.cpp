#include "store/supervisor/verification.hpp"

#include <map>

#include "common/core/error.hpp"
#include "store/etcd/methods.hpp"
#include "store/etcd/value_checksum.hpp"

namespace zomara {
namespace {

using Page = etcd::ResponseOp::Range;
using Entry = etcd::ResponseOp::KeyValue;

constexpr Duration read_timeout = 5s;
constexpr std::int64_t max_page_size = 512;
constexpr const char* end_key = "\xff";

/// A writer of an earlier release leaves values without a checksum, and checksums of values that it
/// replaced or deleted. It deletes only in a transaction that also puts.
class ChecksumComparison {
 public:
  /// Both pages cover the same keys at the same revision.
  void add_pages(const Page& values, const Page& checksums) {
    std::map<std::string, Entry> unmatched;
    for (const Entry& checksum : checksums.entries()) {
      unmatched[checksum.key()] = checksum;
    }
    for (const Entry& entry : values.entries()) {
      const auto checksum = unmatched.extract(get_checksum_key(entry.key()));
      if (!checksum || checksum.mapped().mod_revision() < entry.mod_revision()) {
        unchecked_revision_ = std::max(unchecked_revision_, entry.mod_revision());
      } else if (checksum.mapped().value() != compute_value_checksum(entry.value())) {
        damaged_key_ = entry.key();
      }
    }
    for (const auto& [key, checksum] : unmatched) {
      if (checksum.mod_revision() > newest_unmatched_.mod_revision()) {
        newest_unmatched_ = checksum;
      }
    }
  }

  std::optional<std::string> get_damaged_key() const {
    const bool is_value_missing =
        !newest_unmatched_.key().empty() && newest_unmatched_.mod_revision() >= unchecked_revision_;
    return is_value_missing ? newest_unmatched_.key() : damaged_key_;
  }

 private:
  std::optional<std::string> damaged_key_;
  std::int64_t unchecked_revision_ = 0;
  Entry newest_unmatched_;
};

}  // namespace

std::optional<std::string> find_damaged_key(RpcClient& client, std::size_t target) {
  std::string error;
  const auto read_page = [&](const std::string& begin, const std::string& end, std::int64_t limit,
                             std::int64_t revision) {
    etcd::RequestOp::Range request;
    request.set_key(begin);
    request.set_range_end(end);
    request.set_limit(limit);
    request.set_revision(revision);
    request.set_is_serializable(true);
    auto result = client.call_target(target, etcd::range_method, request, read_timeout);
    error = result.error;
    return std::move(result.response);
  };
  ChecksumComparison comparison;
  std::int64_t page_size = max_page_size;
  for (std::string begin = first_data_key; begin != end_key;) {
    const std::optional<Page> values = read_page(begin, end_key, page_size, 0);
    const bool has_more = values && values->has_more() && !values->entries().empty();
    const std::string end = has_more ? values->entries().rbegin()->key() + '\0' : end_key;
    const std::optional<Page> checksums =
        values ? read_page(get_checksum_key(begin), get_checksum_key(end), 0,
                           values->header().revision())
               : std::nullopt;
    if (checksums) {
      comparison.add_pages(*values, *checksums);
      begin = end;
    } else if (page_size > 1) {
      page_size /= 8;  // The response may have exceeded the size limit.
    } else {
      throw InputError("cannot read the store's data: {}", error);
    }
  }
  return comparison.get_damaged_key();
}

}  // namespace zomara
