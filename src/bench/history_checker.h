// Checks a history against the promises.
//
// Files: there must be one order of all calls, consistent with real time, in which each read returns exactly the latest
// write of each of its bytes. That rules out stale, torn and backwards reads and lost writes. The checker derives
// ordering constraints that any such order must satisfy, and reports a cycle among them. It never raises a false alarm.
// Deciding linearizability exactly needs a search; this can miss a violation only if showing it needs a case split over
// the order of writes that overlap in time.
//
// Channels: a resolution is never below an earlier one of the same client, or a publish that had returned.
#pragma once

#include <string>
#include <vector>

#include "bench/history.h"

namespace rowan {

// One message per violation found, naming the calls; empty if there is none.
std::vector<std::string> CheckHistory(const History& history);

}  // namespace rowan
