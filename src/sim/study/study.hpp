#pragma once

#include <functional>

#include "sim/record/run_record.hpp"
#include "sim/scenario/scenario.hpp"

namespace zomara {

class ModelSetCache;

/// Receives each line that a daemon would log, prefixed with the scenario time and the node.
using LogHandler = std::function<void(const std::string& line)>;

/// Runs the plant and every node's logic in virtual time. The record depends only on `scenario`.
/// Throws `InputError` if the fleet does not arm.
RunRecord run_study(const Scenario& scenario, const LogHandler& handle_log = {});

/// The same, with response models shared between studies.
RunRecord run_study(const Scenario& scenario, ModelSetCache& models);

}  // namespace zomara
