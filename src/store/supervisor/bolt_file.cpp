#include "store/supervisor/bolt_file.hpp"

#include <unistd.h>

#include <cstring>
#include <fstream>
#include <optional>
#include <vector>

#include "common/core/error.hpp"

namespace zomara {
namespace {

// The layouts of bbolt's page.go, db.go and bucket.go, in the host's byte order.
struct PageHeader {
  std::uint64_t id;
  std::uint16_t flags;
  std::uint16_t element_count;
  std::uint32_t overflow_page_count;
};

struct BranchElement {
  std::uint32_t key_offset;  ///< From the start of the element.
  std::uint32_t key_size;
  std::uint64_t page_id;
};

struct LeafElement {
  std::uint32_t flags;
  std::uint32_t key_offset;
  std::uint32_t key_size;
  std::uint32_t value_size;
};

struct BucketHeader {
  std::uint64_t root_page_id;  ///< 0 if the bucket's only page follows this header.
  std::uint64_t sequence;
};

struct Meta {
  std::uint32_t magic;
  std::uint32_t version;
  std::uint32_t page_size;
  std::uint32_t flags;
  BucketHeader root;
  std::uint64_t free_list_page_id;
  std::uint64_t page_count;
  std::uint64_t transaction_id;
  std::uint64_t checksum;
};

constexpr std::uint16_t branch_page_flag = 1;
constexpr std::uint16_t leaf_page_flag = 2;
constexpr std::uint32_t bucket_element_flag = 1;
constexpr std::size_t element_size = sizeof(LeafElement);

/// FNV-1a of the fields before the checksum.
std::uint64_t compute_meta_checksum(const Meta& meta) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char byte :
       std::string_view(reinterpret_cast<const char*>(&meta), offsetof(Meta, checksum))) {
    hash = (hash ^ static_cast<unsigned char>(byte)) * 0x100000001b3;
  }
  return hash;
}

class BoltReader {
 public:
  BoltReader(const std::filesystem::path& path, const BoltVisitor& visit)
      : path_(path), file_(path, std::ios::binary), visit_(visit) {
    if (!file_) {
      throw InputError("{}: cannot open: {}", path.string(), std::strerror(errno));
    }
  }

  void visit_buckets() {
    const std::optional<Meta> first = read_meta(0);
    const std::optional<Meta> second = read_meta(first ? first->page_size : ::getpagesize());
    if (!first && !second) {
      throw_damage("both meta pages are invalid");
    }
    meta_ = !second || (first && first->transaction_id > second->transaction_id) ? *first : *second;
    is_page_visited_.resize(meta_.page_count);
    Position position;
    visit_page(meta_.root.root_page_id, position, true);
  }

 private:
  /// The traversal's state within one bucket.
  struct Position {
    std::string bucket;  ///< Empty for the root, which holds only buckets.
    std::string previous_key;
    std::string min_key;  ///< The greatest key of a branch element that was entered.
  };

  [[noreturn]] void throw_damage(std::string_view cause) const {
    throw DamagedData(fmt::format("{} is damaged: {}", path_.string(), cause));
  }

  void require(bool condition, std::string_view cause) const {
    if (!condition) {
      throw_damage(cause);
    }
  }

  std::string_view get_slice(std::string_view bytes, std::size_t offset, std::size_t size) const {
    require(offset + size <= bytes.size(), "an element exceeds its page");
    return bytes.substr(offset, size);
  }

  template <typename Layout>
  Layout parse_layout(std::string_view bytes, std::size_t offset = 0) const {
    Layout layout{};
    std::memcpy(&layout, get_slice(bytes, offset, sizeof(layout)).data(), sizeof(layout));
    return layout;
  }

  std::string read_bytes(std::uint64_t offset, std::size_t size) {
    std::string bytes(size, '\0');
    require(file_.seekg(offset).read(bytes.data(), size).good(), "a page cannot be read");
    return bytes;
  }

  std::optional<Meta> read_meta(std::uint64_t offset) {
    const auto meta = parse_layout<Meta>(read_bytes(offset + sizeof(PageHeader), sizeof(Meta)));
    return meta.checksum == compute_meta_checksum(meta) ? std::optional(meta) : std::nullopt;
  }

  std::string read_page(std::uint64_t id) {
    require(id < meta_.page_count, "a page id is out of range");
    std::string page = read_bytes(id * meta_.page_size, meta_.page_size);
    const auto header = parse_layout<PageHeader>(page);
    require(header.id == id && id + header.overflow_page_count < meta_.page_count,
            "a page has a wrong id or size");
    for (std::uint64_t index = id; index <= id + header.overflow_page_count; ++index) {
      require(!is_page_visited_[index], "a page is used twice");
      is_page_visited_[index] = true;
    }
    return page + read_bytes((id + 1) * meta_.page_size,
                             std::size_t{header.overflow_page_count} * meta_.page_size);
  }

  void visit_page(std::uint64_t id, Position& position, bool is_root) {
    visit_elements(read_page(id), id * meta_.page_size, position, is_root);
  }

  /// bbolt packs the keys and values directly after the element array, so their offsets reveal a
  /// wrong count or size.
  void visit_elements(std::string_view page, std::uint64_t page_offset, Position& position,
                      bool is_root) {
    const auto header = parse_layout<PageHeader>(page);
    const bool is_leaf = header.flags == leaf_page_flag;
    require(is_leaf || header.flags == branch_page_flag, "a page has an unknown type");
    require(header.element_count > 0 || (is_root && is_leaf), "a page is empty");
    const std::size_t array_end = sizeof(header) + header.element_count * element_size;
    std::size_t data_offset = array_end;
    const auto take_data = [&](std::size_t offset, std::size_t size) {
      require(offset == data_offset, "a page has a wrong element count or offset");
      data_offset += size;
      return get_slice(page, offset, size);
    };
    for (std::size_t offset = sizeof(header); offset < array_end; offset += element_size) {
      if (is_leaf) {
        const auto element = parse_layout<LeafElement>(page, offset);
        const std::string_view key = take_data(offset + element.key_offset, element.key_size);
        const std::uint64_t value_offset = page_offset + data_offset;
        visit_pair(element.flags, key, take_data(data_offset, element.value_size), value_offset,
                   position);
      } else {
        const auto element = parse_layout<BranchElement>(page, offset);
        const std::string key(take_data(offset + element.key_offset, element.key_size));
        require(key > position.previous_key, "a branch key is out of order");
        position.min_key = std::max(position.min_key, key);
        visit_page(element.page_id, position, false);
      }
    }
  }

  void visit_pair(std::uint32_t flags, std::string_view key, std::string_view value,
                  std::uint64_t value_offset, Position& position) {
    require(key > position.previous_key && key >= position.min_key, "a key is out of order");
    position.previous_key = key;
    // etcd nests no buckets.
    require(flags == (position.bucket.empty() ? bucket_element_flag : 0),
            "an element has a wrong type");
    if (!position.bucket.empty()) {
      return visit_(position.bucket, key, value, value_offset);
    }
    Position inner{.bucket = std::string(key)};
    const std::uint64_t root_id = parse_layout<BucketHeader>(value).root_page_id;
    if (root_id != 0) {
      return visit_page(root_id, inner, true);
    }
    visit_elements(value.substr(sizeof(BucketHeader)), value_offset + sizeof(BucketHeader), inner,
                   true);
  }

  std::filesystem::path path_;
  std::ifstream file_;
  const BoltVisitor& visit_;
  Meta meta_{};
  std::vector<bool> is_page_visited_;
};

}  // namespace

void visit_bolt_file(const std::filesystem::path& path, const BoltVisitor& visit) {
  BoltReader(path, visit).visit_buckets();
}

}  // namespace zomara
