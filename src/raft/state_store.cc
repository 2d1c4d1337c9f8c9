#include "raft/state_store.h"

#include <algorithm>

#include "base/log.h"
#include "raft/segmented_log.h"

namespace rowan {
namespace {

constexpr char kStorePrefix[] = "store-";
constexpr char kFormatVersion = 1;

class EmptyIterator : public KeyValueIterator {
 public:
  bool is_valid() const override { return false; }
  std::string_view key() const override { return {}; }
  std::string_view value() const override { return {}; }
  void Next() override {}
  Status status() const override { return {}; }
};

class EmptyStore : public ReadOnlyStore {
 public:
  Result<std::optional<std::string>> Get(std::string_view) override { return std::optional<std::string>(); }
  std::unique_ptr<KeyValueIterator> Scan(std::string_view, std::string_view) override {
    return std::make_unique<EmptyIterator>();
  }
};

}  // namespace

std::string EncodeCheckpoint(const LogBase& checkpoint) { return kFormatVersion + EncodeToString(checkpoint); }

Result<LogBase> DecodeCheckpoint(std::string_view value) {
  if (value.empty()) return MakeError(ErrorCode::kCorrupt, "the checkpoint record is empty");
  if (value.front() != kFormatVersion) {
    return MakeError(ErrorCode::kNotSupported,
                     "the checkpoint record has format version {}; this build reads version {}", int{value.front()},
                     int{kFormatVersion});
  }
  return Decode<LogBase>(value.substr(1));
}

Task<Status> StateStore::MarkComplete(LogBase base) {
  std::vector<KeyValueUpdate> updates = {{std::string(kCheckpointKey), EncodeCheckpoint(base)}};
  ROWAN_CO_RETURN_IF_ERROR(co_await records->Write(std::move(updates)));
  ROWAN_CO_RETURN_IF_ERROR(co_await records->Sync());
  checkpoint = std::move(base);
  co_return Status();
}

StateStore MakePlaceholderStore() { return {.records = std::make_unique<EmptyStore>()}; }

std::string StoreDirectory::GetPath(uint64_t generation) const {
  return fmt::format("{}/{}{}", directory_, kStorePrefix, generation);
}

Task<Result<StateStore>> StoreDirectory::Open(uint64_t generation) {
  StateStore store{generation};
  ROWAN_CO_ASSIGN_OR_RETURN(store.records, co_await disk_.OpenKeyValueStore(GetPath(generation), options_));
  ROWAN_CO_ASSIGN_OR_RETURN(const std::optional<std::string> value, store.records->Get(kCheckpointKey));
  if (!value) co_return MakeError(ErrorCode::kNotFound);
  ROWAN_CO_ASSIGN_OR_RETURN(store.checkpoint, DecodeCheckpoint(*value));
  // A killed process may have left the checkpoint unsynced, and the log is about to be compacted up to it.
  ROWAN_CO_RETURN_IF_ERROR(co_await store.records->Sync());
  co_return store;
}

Task<Result<StateStore>> StoreDirectory::OpenNewest() {
  std::ignore = co_await AbortImport();
  ROWAN_CO_ASSIGN_OR_RETURN(auto generations, co_await ListNumberedEntries(disk_, directory_, kStorePrefix));
  if (!generations.empty()) highest_generation_ = std::max(highest_generation_, generations.back());
  for (; !generations.empty() && generations.back() > corrupt_generation_; generations.pop_back()) {
    Result<StateStore> store = co_await Open(generations.back());
    if (store.code() == ErrorCode::kCorrupt) {
      LogError("{} is corrupt: {}", GetPath(generations.back()), store.status());
    } else if (store.code() != ErrorCode::kNotFound) {
      co_return store;
    }
  }
  co_return MakePlaceholderStore();
}

Task<Result<StateStore>> StoreDirectory::Create() {
  StateStore store{++highest_generation_};
  ROWAN_CO_ASSIGN_OR_RETURN(store.records, co_await disk_.OpenKeyValueStore(GetPath(store.generation), options_));
  co_return store;
}

Task<Status> StoreDirectory::BeginImport() {
  ++highest_generation_;
  return AbortImport();
}

Task<Result<std::unique_ptr<File>>> StoreDirectory::CreateImportedFile(std::string name) {
  if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{:?} is not the name of a store's file", name);
  }
  co_return co_await disk_.OpenFile(GetImportPath() + "/" + name, Disk::OpenMode::kCreateIfMissing);
}

Task<Result<StateStore>> StoreDirectory::Import() {
  ROWAN_CO_RETURN_IF_ERROR(co_await disk_.Rename(GetImportPath(), GetPath(highest_generation_)));
  co_return co_await Open(highest_generation_);
}

Task<Status> StoreDirectory::RemoveOlder(uint64_t generation) {
  ROWAN_CO_ASSIGN_OR_RETURN(const auto generations, co_await ListNumberedEntries(disk_, directory_, kStorePrefix));
  for (const uint64_t other : generations) {
    if (other < generation) ROWAN_CO_RETURN_IF_ERROR(co_await Remove(other));
  }
  co_return Status();
}

}  // namespace rowan
