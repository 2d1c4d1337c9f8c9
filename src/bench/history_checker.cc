#include "bench/history_checker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <map>

#include "base/units.h"

namespace rowan {
namespace {

constexpr size_t kMaxViolationCount = 20;
constexpr size_t kMaxDescriptionBytes = 300;
constexpr uint64_t kBucketBytes = 64 * kKiB;
constexpr uint64_t kNever = std::numeric_limits<uint64_t>::max();

using Calls = std::vector<const RecordedCall*>;

std::string Describe(const RecordedCall& call) { return "[" + FormatCall(call).substr(0, kMaxDescriptionBytes) + "]"; }

bool Overlaps(const RecordedCall& write, uint64_t offset, uint64_t length) {
  return write.position < offset + length && offset < write.position + write.runs.front().length;
}

// Returns the nodes of a cycle in edge order, or nothing.
std::vector<size_t> FindCycle(const std::vector<std::vector<size_t>>& successors) {
  enum class Mark : uint8_t { kNew, kOnPath, kDone };
  std::vector<Mark> marks(successors.size());
  std::vector<size_t> next_edges(successors.size());
  for (size_t root = 0; root < successors.size(); ++root) {
    for (std::vector<size_t> path{root}; !path.empty() && marks[root] != Mark::kDone;) {
      const size_t node = path.back();
      marks[node] = Mark::kOnPath;
      if (next_edges[node] == successors[node].size()) {
        marks[node] = Mark::kDone;
        path.pop_back();
        continue;
      }
      const size_t next = successors[node][next_edges[node]++];
      if (marks[next] == Mark::kOnPath) return {std::ranges::find(path, next), path.end()};
      if (marks[next] == Mark::kNew) path.push_back(next);
    }
  }
  return {};
}

// Node i is call i; node calls.size() + i is the instant at which call i starts. An edge means "takes effect before".
class FileChecker {
 public:
  FileChecker(Calls calls, std::vector<std::string>& violations)
      : calls_(std::move(calls)),
        violations_(violations),
        deadlines_(calls_.size(), kNever),
        successors_(2 * calls_.size()) {
    std::ranges::sort(calls_, {}, &RecordedCall::start_time);
  }

  void Check() {
    const size_t violation_count = violations_.size();
    IndexWrites();
    VisitRuns([&](size_t read, uint64_t offset, PatternRun run) { CheckSource(read, offset, run); });
    if (violations_.size() > violation_count) return;
    FillBuckets();
    VisitRuns([&](size_t read, uint64_t offset, PatternRun run) { AddDataEdges(read, offset, run); });
    if (violations_.size() > violation_count) return;
    AddTimeEdges();
    std::string cycle;
    for (const size_t node : FindCycle(successors_)) {
      if (node < calls_.size() && cycle.size() < 20 * kMaxDescriptionBytes) cycle += " " + Describe(*calls_[node]);
    }
    if (!cycle.empty()) {
      violations_.push_back("not linearizable; each call must precede the next, and the last the first:" + cycle);
    }
  }

 private:
  struct BucketEntry {
    size_t write;
    uint64_t max_deadline;  // Of this entry and those before it.
  };

  template <typename Visitor>
  void VisitRuns(Visitor visit) {
    for (size_t index = 0; index < calls_.size() && violations_.size() < kMaxViolationCount; ++index) {
      if (calls_[index]->kind != RecordedCallKind::kRead || calls_[index]->outcome != CallOutcome::kOk) continue;
      uint64_t offset = calls_[index]->position;
      for (const PatternRun& run : calls_[index]->runs) {
        visit(index, offset, run);
        offset += run.length;
      }
    }
  }

  void IndexWrites() {
    for (size_t index = 0; index < calls_.size(); ++index) {
      const RecordedCall& call = *calls_[index];
      if (call.outcome == CallOutcome::kOk) deadlines_[index] = call.end_time;
      if (call.kind == RecordedCallKind::kWrite && !writes_by_id_.emplace(call.runs.front().write_id, index).second) {
        violations_.push_back("write id is not unique: " + Describe(call));
      }
    }
  }

  void CheckSource(size_t read_index, uint64_t offset, PatternRun run) {
    if (run.write_id == 0) return;
    const RecordedCall& read = *calls_[read_index];
    const auto found = writes_by_id_.find(run.write_id);
    const RecordedCall* write = found == writes_by_id_.end() ? nullptr : calls_[found->second];
    if (write == nullptr || offset < write->position ||
        offset + run.length > write->position + write->runs.front().length) {
      violations_.push_back(fmt::format("bytes that nobody wrote at offset {}: {}", offset, Describe(read)));
    } else if (write->outcome == CallOutcome::kFailed) {
      violations_.push_back("a failed write is visible: " + Describe(*write) + " " + Describe(read));
    } else if (write->start_time > read.end_time) {
      violations_.push_back("a write is visible before it started: " + Describe(*write) + " " + Describe(read));
    } else {
      deadlines_[found->second] = std::min(deadlines_[found->second], read.end_time);
    }
  }

  // A write without a deadline was never acknowledged or seen, and is taken not to have applied.
  void FillBuckets() {
    for (size_t index = 0; index < calls_.size(); ++index) {
      const RecordedCall& call = *calls_[index];
      if (call.kind != RecordedCallKind::kWrite || deadlines_[index] == kNever) continue;
      const uint64_t end_offset = call.position + call.runs.front().length;
      for (uint64_t number = call.position / kBucketBytes; number * kBucketBytes < end_offset; ++number) {
        std::vector<BucketEntry>& bucket = buckets_[number];
        bucket.push_back({index, std::max(deadlines_[index], bucket.empty() ? 0 : bucket.back().max_deadline)});
      }
    }
  }

  void AddDataEdges(size_t read, uint64_t offset, PatternRun run) {
    const std::optional<size_t> source =
        run.write_id == 0 ? std::nullopt : std::optional(writes_by_id_.at(run.write_id));
    if (source) successors_[*source].push_back(read);
    const uint64_t source_start_time = source ? calls_[*source]->start_time : 0;
    for (uint64_t number = offset / kBucketBytes; number * kBucketBytes < offset + run.length; ++number) {
      // Real time already orders the writes that ended before the source began, or began after the read ended.
      const std::vector<BucketEntry>& bucket = buckets_[number];
      for (auto entry = std::ranges::lower_bound(bucket, source_start_time, {}, &BucketEntry::max_deadline);
           entry != bucket.end() && calls_[entry->write]->start_time <= calls_[read]->end_time; ++entry) {
        if (entry->write == source || !Overlaps(*calls_[entry->write], offset, run.length)) continue;
        if (!OrderCompetingWrite(entry->write, source, read)) return;
      }
    }
  }

  // `write` overlaps bytes that `read` got from `source`, so it precedes `source` or follows `read`. Returns false if
  // neither is possible.
  bool OrderCompetingWrite(size_t write, std::optional<size_t> source, size_t read) {
    const std::vector<PatternRun>& runs = calls_[read]->runs;
    const bool is_seen =
        std::ranges::find(runs, calls_[write]->runs.front().write_id, &PatternRun::write_id) != runs.end();
    const bool precedes_read = is_seen || deadlines_[write] < calls_[read]->start_time;
    const bool follows_source = !source || deadlines_[*source] < calls_[write]->start_time;
    if (precedes_read && follows_source) {
      violations_.push_back(fmt::format("{} read: {} has bytes older than {}", is_seen ? "torn" : "stale",
                                        Describe(*calls_[read]), Describe(*calls_[write])));
      return false;
    }
    if (precedes_read && source) successors_[write].push_back(*source);
    if (follows_source) successors_[read].push_back(write);
    return true;
  }

  void AddTimeEdges() {
    const size_t count = calls_.size();
    for (size_t index = 0; index < count; ++index) {
      successors_[count + index].push_back(index);
      if (index + 1 < count) successors_[count + index].push_back(count + index + 1);
      const auto later = std::ranges::upper_bound(calls_, deadlines_[index], {}, &RecordedCall::start_time);
      if (later != calls_.end()) successors_[index].push_back(count + (later - calls_.begin()));
    }
  }

  Calls calls_;
  std::vector<std::string>& violations_;
  // By when each call had taken effect: its reply, or that of the first read that saw it.
  std::vector<uint64_t> deadlines_;
  std::vector<std::vector<size_t>> successors_;
  absl::flat_hash_map<uint64_t, size_t> writes_by_id_;
  absl::flat_hash_map<uint64_t, std::vector<BucketEntry>> buckets_;
};

void CheckChannel(Calls calls, std::vector<std::string>& violations) {
  std::erase_if(calls, [](const RecordedCall* call) { return call->outcome != CallOutcome::kOk; });
  Calls calls_by_end = calls;
  std::ranges::sort(calls, {}, &RecordedCall::start_time);
  std::ranges::sort(calls_by_end, {}, &RecordedCall::end_time);
  const RecordedCall* highest_publish = nullptr;
  std::map<std::string, const RecordedCall*> highest_resolutions;
  auto ended = calls_by_end.begin();
  for (const RecordedCall* call : calls) {
    for (; ended != calls_by_end.end() && (*ended)->end_time < call->start_time; ++ended) {
      const RecordedCall*& highest =
          (*ended)->kind == RecordedCallKind::kPublish ? highest_publish : highest_resolutions[(*ended)->client];
      if (highest == nullptr || highest->position < (*ended)->position) highest = *ended;
    }
    for (const RecordedCall* earlier : {highest_publish, highest_resolutions[call->client]}) {
      if (earlier != nullptr && call->position < earlier->position && violations.size() < kMaxViolationCount) {
        violations.push_back("release went backwards: " + Describe(*call) + " after " + Describe(*earlier));
      }
    }
  }
}

}  // namespace

std::vector<std::string> CheckHistory(const History& history) {
  std::map<std::string, Calls> files;
  std::map<std::string, Calls> channels;
  for (const RecordedCall& call : history) {
    (call.kind == RecordedCallKind::kWrite || call.kind == RecordedCallKind::kRead ? files : channels)[call.key]
        .push_back(&call);
  }
  std::vector<std::string> violations;
  for (auto& [key, calls] : files) FileChecker(std::move(calls), violations).Check();
  for (auto& [key, calls] : channels) CheckChannel(std::move(calls), violations);
  return violations;
}

}  // namespace rowan
