#include "volume/map/composite_difference.h"

namespace rowan::volume {
namespace {

// The first byte of a cursor. The rest is a cursor of ReadDifferencePage in the first phase, and else a RecordKey.
enum class Phase : char { kBaseSnapshots = '0', kBaseOverrides, kTargetOverrides, kEnd };

std::string MakeCursor(Phase phase, std::string_view position) {
  return phase == Phase::kEnd ? std::string() : std::string(1, static_cast<char>(phase)).append(position);
}

Phase GetNextPhase(Phase phase) { return static_cast<Phase>(static_cast<char>(phase) + 1); }

bool HasOverride(RecordHistory& history, Version snapshot, const RecordKey& key) {
  return history.IsComposite(snapshot) &&
         history.store().Get(MakeVolumeKey(history.volume(), VolumeTable::kOverrides, snapshot, key));
}

std::optional<std::string> ReadPayload(RecordHistory& history, const RecordKey& key, Version snapshot) {
  const std::optional<std::string> value = history.Read(key, snapshot);
  return value ? std::optional<std::string>(SplitStamp(history.store(), *value).payload) : std::nullopt;
}

DifferencePage CompareOverrides(RecordHistory& history, Version base, Version target, Phase phase,
                                const RecordKey& begin, size_t max_count) {
  const bool is_target = phase == Phase::kTargetOverrides;
  RecordPage overrides = history.ListOverrides(is_target ? target : base, begin, kEndRecordKey, max_count);
  DifferencePage page{.ancestors = history.ancestors()};
  size_t page_bytes = 0;
  for (const Record& record : overrides.records) {
    if (page_bytes >= kMaxRecordPageBytes) {
      overrides.next_key = record.key;
      break;
    }
    if (is_target && HasOverride(history, base, record.key)) continue;
    std::optional<std::string> payload = ReadPayload(history, record.key, target);
    if (payload == ReadPayload(history, record.key, base)) continue;
    page_bytes += payload ? payload->size() : 0;
    page.changes.push_back({std::string(Key(record.key)), std::move(payload)});
  }
  page.next_cursor =
      overrides.next_key ? MakeCursor(phase, Key(*overrides.next_key)) : MakeCursor(GetNextPhase(phase), {});
  return page;
}

}  // namespace

Result<DifferencePage> ReadCompositeDifferencePage(RecordHistory& history, Version base, Version target,
                                                   std::string_view cursor, size_t max_count) {
  const Phase phase = cursor.empty() ? Phase::kBaseSnapshots : static_cast<Phase>(cursor.front());
  if (phase < Phase::kBaseSnapshots || phase >= Phase::kEnd) {
    return MakeError(ErrorCode::kInvalidArgument, "cursor of {} bytes does not belong to this difference",
                     cursor.size());
  }
  const std::string_view position = cursor.empty() ? cursor : cursor.substr(1);
  if (phase != Phase::kBaseSnapshots) {
    return CompareOverrides(history, base, target, phase, KeyReader(position).ReadRecordKey(),
                            std::max<size_t>(max_count, 1));
  }
  ROWAN_ASSIGN_OR_RETURN(DifferencePage page,
                         ReadDifferencePage(history, history.GetLayer(base).snapshot, history.GetLayer(target).snapshot,
                                            position, max_count));
  std::erase_if(page.changes, [&](const RecordChange& change) {
    const RecordKey key = KeyReader(change.key).ReadRecordKey();
    return HasOverride(history, base, key) || HasOverride(history, target, key);
  });
  page.ancestors = history.ancestors();
  page.next_cursor = MakeCursor(page.next_cursor.empty() ? GetNextPhase(phase) : phase, page.next_cursor);
  return page;
}

}  // namespace rowan::volume
