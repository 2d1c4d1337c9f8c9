#include "store_client/read_planner.h"

#include "payload/read_permit.h"

namespace rowan {
namespace {

constexpr size_t kMaxExtentCount = 1024;
// After a store's restart, hosts are refused for at most this long.
constexpr Duration kKeyRefreshInterval = 2s;

}  // namespace

std::optional<DirectReadPlan> ReadPlanner::PlanRead(const std::string& client_name, const ExtentMap& map,
                                                    ByteRange range) {
  if (range.offset >= map.file_size || map.extents.size() > kMaxExtentCount) {
    return std::nullopt;
  }
  range.length = std::min(range.length, map.file_size - range.offset);
  std::map<NodeId, StoreRead> reads;
  std::pair<ObjectId, uint32_t> first_byte;
  for (const Extent& extent : map.extents) {
    const Extent part = ClipExtent(extent, range.offset, range.offset + range.length);
    if (reads.empty()) {
      first_byte = {part.source.object, part.source.offset};
    }
    if (!AddRange(part.source, part.file_offset - range.offset, reads)) {
      return std::nullopt;
    }
  }
  // What several hosts read goes through the gateways' caches, because its few stores could not serve a whole farm.
  if (reads.empty() || recent_reads_.Find(first_byte) != nullptr) {
    return std::nullopt;
  }
  DirectReadPlan plan{static_cast<uint32_t>(range.length)};
  for (auto& [store, read] : reads) {
    if (const PermitKey* key = FindKey(store)) {
      const NodeInfo& node = *FindStore(context_.cluster.topology(), store);
      read.store = {node.name, node.address};
      read.request.expiry_time = key->expiry_time;
      read.request.signature = SignPermit(key->secret, client_name, read.request);
      plan.store_reads.push_back(std::move(read));
    }
  }
  if (plan.store_reads.size() < reads.size()) {
    FetchAllKeys();
    return std::nullopt;
  }
  recent_reads_.Insert(first_byte, {});
  return plan;
}

bool ReadPlanner::AddRange(ObjectRange source, uint32_t target_offset, std::map<NodeId, StoreRead>& reads) {
  while (source.length > 0) {
    const auto [store, stored] = reader_.LocatePrefix(source);
    if (!store) {
      return false;
    }
    StoreRead& read = reads[store];
    read.request.ranges.push_back(stored);
    read.target_offsets.push_back(target_offset);
    target_offset += stored.length;
    source.offset += stored.length;
    source.length -= stored.length;
  }
  return true;
}

const PermitKey* ReadPlanner::FindKey(NodeId store) {
  CachedKey& cached = keys_[store];
  const Duration age = context_.runtime.Now() - cached.fetch_time;
  if ((!cached.key || age >= kKeyRefreshInterval) && !std::exchange(cached.is_fetching, true)) {
    fetches_.Spawn(FetchKey(store, FindStore(context_.cluster.topology(), store)->address));
  }
  return cached.key && age < kPermitDuration * 2 / 3 ? &*cached.key : nullptr;
}

void ReadPlanner::FetchAllKeys() {
  const TimePoint now = context_.runtime.Now();
  if (now < next_full_fetch_time_) {
    return;
  }
  next_full_fetch_time_ = now + kPermitDuration / 3;
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (node.kind == NodeKind::kStore && health_.IsUsable(id)) FindKey(id);
  }
}

Task<> ReadPlanner::FetchKey(NodeId store, Address address) {
  const TimePoint start_time = context_.runtime.Now();
  Result<PermitKey> key = co_await context_.rpc_client.Call(address, GetPermitKeyRequest{}, options_.timeout,
                                                            PayloadOptions::kSilenceTimeout);
  if (!key.ok()) {
    health_.RecordFailure(store, key.code());
  }
  keys_[store] = {key.ok() ? std::optional(*std::move(key)) : std::nullopt, start_time};
}

}  // namespace rowan
