#include "raft/memory_log.h"

#include <algorithm>
#include <functional>

#include "raft/membership.h"

namespace rowan {
namespace {

// The slot and the command's allocation header.
constexpr uint64_t kEntryOverheadBytes = 80;

}  // namespace

uint64_t EstimateEntryBytes(const LogEntry& entry) {
  const Buffer* command = std::get_if<Buffer>(&entry.content);
  return kEntryOverheadBytes + (command ? command->size() : 0);
}

MemoryLog::MemoryLog(LogBase base, std::vector<LogEntry> entries) : base_(std::move(base)) {
  for (LogEntry& entry : entries) Append(std::move(entry));
  durable_index_ = last_index();
}

const MemoryLog::Slot& MemoryLog::GetSlot(LogIndex index) const {
  ROWAN_CHECK(index > base_index() && index <= last_index());
  return slots_[index - base_index() - 1];
}

uint64_t MemoryLog::GetEndOffset(LogIndex index) const {
  index = std::min(index, last_index());
  return index <= base_index() ? base_offset_ : GetSlot(index).end_offset;
}

template <typename Config>
const Config& MemoryLog::GetConfig(LogIndex index, const Config& base_config) const {
  for (auto next = std::ranges::upper_bound(config_indexes_, index); next != config_indexes_.begin(); --next) {
    if (const Config* config = std::get_if<Config>(&GetEntry(*(next - 1)).content)) return *config;
  }
  return base_config;
}

const Membership& MemoryLog::GetMembership(LogIndex index) const { return GetConfig(index, base_.membership); }

const WitnessConfig& MemoryLog::GetWitnesses(LogIndex index) const { return GetConfig(index, base_.witnesses); }

// An entry adds or removes at most one voter.
bool MemoryLog::RemovesVoterAfter(LogIndex index) const {
  return std::any_of(std::ranges::upper_bound(config_indexes_, index), config_indexes_.end(), [&](LogIndex changed) {
    return CountVoters(GetMembership(changed)) < CountVoters(GetMembership(changed - 1));
  });
}

LogPosition MemoryLog::GetPosition(LogIndex index) const {
  return index == base_index() ? base_.position : LogPosition{GetEntry(index).term, index};
}

std::vector<LogEntry> MemoryLog::CopyEntriesAfter(LogIndex previous_index, uint64_t max_bytes) const {
  std::vector<LogEntry> entries;
  const uint64_t max_offset = GetEndOffset(previous_index) + max_bytes;
  for (LogIndex index = previous_index + 1; index <= last_index(); ++index) {
    const Slot& slot = GetSlot(index);
    if (!entries.empty() && slot.end_offset > max_offset) break;
    entries.push_back(slot.entry);
  }
  return entries;
}

bool MemoryLog::Contains(LogPosition position) const {
  return position.index >= base_index() && position.index <= last_index() && GetPosition(position.index) == position;
}

LogPosition MemoryLog::FindLastAtMost(LogPosition bound) const {
  const auto later_term = std::partition_point(slots_.begin(), slots_.end(),
                                               [&](const Slot& slot) { return slot.entry.term <= bound.term; });
  return GetPosition(std::clamp(bound.index, base_index(), base_index() + (later_term - slots_.begin())));
}

uint64_t MemoryLog::GetBytesAfter(LogIndex index) const { return GetEndOffset(last_index()) - GetEndOffset(index); }

void MemoryLog::Append(LogEntry entry) {
  const Buffer* command = std::get_if<Buffer>(&entry.content);
  const uint64_t end_offset = GetEndOffset(last_index()) + EstimateEntryBytes(entry);
  if (command == nullptr && !std::holds_alternative<Empty>(entry.content)) config_indexes_.push_back(last_index() + 1);
  slots_.push_back({std::move(entry), end_offset});
}

void MemoryLog::TruncateAfter(LogIndex index) {
  ROWAN_CHECK(index >= base_index() && index <= last_index());
  slots_.resize(index - base_index());
  std::erase_if(config_indexes_, [&](LogIndex changed) { return changed > index; });
  durable_index_ = std::min(durable_index_, index);
  writing_index_ = std::min(writing_index_, index);
}

void MemoryLog::CompactThrough(LogIndex index) {
  if (index <= base_index()) return;
  LogBase base = MakeBase(index);
  base_offset_ = GetEndOffset(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(index - base_index()));
  std::erase_if(config_indexes_, [&](LogIndex changed) { return changed <= index; });
  base_ = std::move(base);
  durable_index_ = std::max(durable_index_, index);
}

void MemoryLog::Reset(LogBase base) {
  TruncateAfter(base_index());
  base_ = std::move(base);
  durable_index_ = base_index();
}

std::vector<LogEntry> MemoryLog::BeginWrite(uint64_t max_bytes) {
  std::vector<LogEntry> entries = CopyEntriesAfter(durable_index_, max_bytes);
  writing_index_ = durable_index_ + entries.size();
  return entries;
}

}  // namespace rowan
