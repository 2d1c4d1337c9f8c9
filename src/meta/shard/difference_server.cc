#include "meta/shard/difference_server.h"

#include <mutex>

#include "volume/map/difference.h"

namespace rowan {

struct DifferenceServer::Source {
  Result<DifferencePage> ReadPage(const ReadDifferenceRequest& request, size_t record_count) {
    const std::lock_guard lock(mutex);
    volume::RecordHistory records(*store, request.volume, history);
    Result<DifferencePage> page = volume::ReadDifferencePage(records, request.base_snapshot, request.target_snapshot,
                                                             request.cursor, record_count);
    ROWAN_RETURN_IF_ERROR(store->status());
    return page;
  }

  std::unique_ptr<WriteBehindStore> store;
  volume::HistoryState history;  // It never changes.
  std::mutex mutex;              // Guards `store`.
};

Task<Result<DifferencePage>> DifferenceServer::ReadPage(const ReadDifferenceRequest& request,
                                                        const volume::HistoryState& history) {
  return pages_.GetPage(EncodeToString(request) + EncodeToString(history.last_frozen_snapshot),
                        [&] { return ReadOffLoop(GetSource(request, history), request); });
}

std::shared_ptr<DifferenceServer::Source> DifferenceServer::GetSource(const ReadDifferenceRequest& request,
                                                                      const volume::HistoryState& history) {
  if (sources_.empty()) {
    expiry_timer_.emplace(runtime_, runtime_.Now() + DifferencePageCache::kLifetime, [this] { sources_.clear(); });
  }
  std::shared_ptr<Source>& source = sources_[request.volume];
  const auto has_snapshot = [&](Version snapshot) { return !snapshot || source->history.HasSnapshot(snapshot); };
  if (source == nullptr || source->history.last_frozen_snapshot != history.last_frozen_snapshot ||
      !has_snapshot(request.base_snapshot) || !has_snapshot(request.target_snapshot)) {
    // The store has the exact values of every snapshot, without a flush of the record cache (volume_map.h).
    source = std::make_shared<Source>(store_.CreateSnapshot(), history);
  }
  return source;
}

Task<Result<DifferencePage>> DifferenceServer::ReadOffLoop(std::shared_ptr<Source> source,
                                                           ReadDifferenceRequest request) {
  ++runtime_.metrics().GetValue("shard_difference_pages_total");
  const auto page = std::make_shared<DifferencePage>();
  const Status status = co_await group_.RunOffLoop([source, request, page, count = page_record_count_]() -> Status {
    ROWAN_ASSIGN_OR_RETURN(*page, source->ReadPage(request, count));
    return {};
  });
  if (status.ok()) co_return std::move(*page);
  if (status.code == ErrorCode::kInvalidArgument) co_return status;
  store_.SetError(status);
  co_return MakeError(ErrorCode::kUnavailable, "shard {} is damaged here: {}", group_.id(), status);
}

}  // namespace rowan
