#pragma once

#include "coordinator/state/store_mirror.hpp"

namespace zomara {

/// Tables are searched by time, so none can follow one that a wrong clock has dated in the future.
/// If the newest is such a table, this adds the records that replace all recent tables and orders
/// by an expired copy of it, and returns true. The tables that the log names are kept elsewhere.
bool rewind_future_tables(const TableArchive& tables, GridTime now, WriteBatch& batch);

}  // namespace zomara
