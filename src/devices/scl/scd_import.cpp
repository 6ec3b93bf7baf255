#include "devices/scl/scd_import.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "devices/goose/publisher.hpp"
#include "devices/scl/icd_export.hpp"
#include "devices/scl/scd_file.hpp"

namespace zomara {
namespace {

enum class InputKind : std::uint8_t { position, counter, shared_flag };

/// One occurrence of a point in a data set.
struct Match {
  const ControlBlock* block = nullptr;
  std::size_t value_index = 0;
  std::optional<std::size_t> quality_index;

  const DataAttribute& get_attribute() const { return block->attributes[value_index]; }
};

std::optional<std::size_t> find_attribute(const ControlBlock& block, const std::string& reference) {
  const auto attribute = std::ranges::find_if(block.attributes, [&](const DataAttribute& item) {
    return item.reference == reference && item.child_count == 0;
  });
  return attribute == block.attributes.end()
             ? std::nullopt
             : std::optional<std::size_t>(attribute - block.attributes.begin());
}

/// Returns the index of `block` in `blocks`, to which it is added if necessary.
std::size_t add_block(const ControlBlock& block, std::vector<ControlBlock>& blocks) {
  const std::size_t index =
      std::ranges::find(blocks, block.reference, &ControlBlock::reference) - blocks.begin();
  if (index == blocks.size()) {
    blocks.push_back(block);
  }
  return index;
}

void check_type(const DataAttribute& attribute, bool is_valid, std::string_view expected) {
  if (!is_valid) {
    throw InputError("{} has the type {}, expected {}", attribute.reference, attribute.type,
                     expected);
  }
}

}  // namespace

class ScdImporter::Resolver {
 public:
  Resolver(std::string text, std::string file_name)
      : file_(std::move(text), std::move(file_name)) {}

  GooseInput resolve_input(const GoosePoint& point, InputKind kind,
                           std::vector<ControlBlock>& blocks) try {
    const std::vector<Match> matches = list_matches(point);
    const Match& match = *std::ranges::max_element(matches, {}, [&](const Match& item) {
      return std::pair(file_.reaches_gateway(*item.block), item.quality_index.has_value());
    });
    const DataAttribute& attribute = match.get_attribute();
    if (file_.get_manufacturer(point.reference) == icd_manufacturer) {
      throw InputError("{} is an output of Zomara", attribute.reference);
    }
    if (kind == InputKind::counter) {
      check_type(attribute, attribute.type.starts_with("INT") && !point.is_inverted,
                 "an integer without \"not\"");
    } else {
      check_type(attribute, attribute.type == "BOOLEAN" || attribute.type == "Dbpos",
                 "BOOLEAN or Dbpos");
    }
    if (kind != InputKind::shared_flag) {
      claim_attribute(attribute, point);
    }
    return {{add_block(*match.block, blocks), match.value_index},
            match.quality_index,
            point.is_inverted};
  } catch (const InputError& error) {
    throw InputError("{}: {}", point.origin, error.what());
  }

  GooseOutput resolve_output(const GoosePoint& point, const std::string& host_name,
                             std::vector<ControlBlock>& blocks) try {
    const std::vector<Match> matches = list_matches(point);
    const DataAttribute& attribute = matches.front().get_attribute();
    // Zomara would otherwise publish in the name of a protection relay.
    if (file_.get_manufacturer(point.reference) != icd_manufacturer) {
      throw InputError("{} is not in an IED from zomara export-icd, whose manufacturer is \"{}\"",
                       attribute.reference, icd_manufacturer);
    }
    check_type(attribute, attribute.type == "BOOLEAN" && !point.is_inverted,
               "BOOLEAN without \"not\"");
    claim_attribute(attribute, point);
    GooseOutput output;
    for (const Match& match : matches) {
      const auto [publisher, is_new] = publishers_.emplace(match.block->reference, host_name);
      if (is_new) {
        check_publication(*match.block);
      } else if (publisher->second != host_name) {
        throw InputError("hosts {} and {} would both publish {}", publisher->second, host_name,
                         publisher->first);
      }
      output.push_back({add_block(*match.block, blocks), match.value_index});
    }
    return output;
  } catch (const InputError& error) {
    throw InputError("{}: {}", point.origin, error.what());
  }

 private:
  /// A reference to a data object means its value. The result is not empty.
  std::vector<Match> list_matches(const GoosePoint& point) {
    std::vector<Match> matches;
    for (const ControlBlock* block : file_.list_control_blocks(point.reference)) {
      for (const char* suffix : {"", ".stVal", ".general", ".actVal"}) {
        const std::string reference = point.reference + suffix;
        if (const std::optional<std::size_t> index = find_attribute(*block, reference)) {
          matches.push_back(
              {block, *index,
               find_attribute(*block, reference.substr(0, reference.rfind('.')) + ".q")});
          break;
        }
      }
    }
    if (matches.empty()) {
      throw InputError("no GOOSE data set of {} has {}", file_.get_file_name(), point.reference);
    }
    return matches;
  }

  /// A copied row would otherwise read or operate another breaker.
  void claim_attribute(const DataAttribute& attribute, const GoosePoint& point) {
    if (const auto [entry, is_new] = origins_.emplace(attribute.reference, point.origin); !is_new) {
      throw InputError("{} is already used at {}", attribute.reference, entry->second);
    }
  }

  ScdFile file_;
  std::map<std::string, std::string> origins_;     ///< By attribute.
  std::map<std::string, std::string> publishers_;  ///< Host names, by control block.
};

ScdImporter::ScdImporter(std::string text, std::string file_name)
    : resolver_(std::make_unique<Resolver>(std::move(text), std::move(file_name))) {}

ScdImporter::~ScdImporter() = default;

GooseConfiguration ScdImporter::resolve_points(const HostGoosePoints& points) {
  GooseConfiguration result;
  const auto resolve_input = [&](const std::optional<GoosePoint>& point, InputKind kind) {
    return point
               ? std::optional(resolver_->resolve_input(*point, kind, result.breaker_subscriptions))
               : std::nullopt;
  };
  const auto resolve_output = [&](const std::optional<GoosePoint>& point) {
    return point ? std::optional(
                       resolver_->resolve_output(*point, points.host_name, result.publications))
                 : std::nullopt;
  };
  const auto resolve_status = [&](const GoosePoint& point) {
    return resolver_->resolve_input(point, InputKind::position, result.status_subscriptions);
  };
  for (const FeederPoints& row : points.rows.feeders) {
    const GooseBreakerPoints& breaker = row.goose_breaker.value();
    result.breakers.push_back(
        {row.feeder,
         {.closed = resolve_input(breaker.closed, InputKind::position).value(),
          .open = resolve_input(breaker.open, InputKind::position),
          .counter = resolve_input(breaker.counter, InputKind::counter),
          .trip_coil = resolve_output(breaker.trip_coil),
          .close_coil = resolve_output(breaker.close_coil),
          .remote = resolve_input(breaker.remote, InputKind::shared_flag),
          .lockout = resolve_input(breaker.lockout, InputKind::shared_flag),
          .is_close_supervised = breaker.is_close_supervised}});
  }
  for (const UnitPoints& row : points.rows.units) {
    result.units.push_back(
        {to_index(row.unit), row.unit_name, resolve_status(row.status_point.value())});
  }
  for (const LinePoints& row : points.lines) {
    result.lines.push_back({row.line_index, row.line_name, resolve_status(row.status_point)});
  }
  return result;
}

}  // namespace zomara
