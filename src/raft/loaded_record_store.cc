#include "raft/loaded_record_store.h"

namespace rowan {

void LoadedRecordStore::BeginLoad(LoadedRecords& records) const {
  if (records.validity.expired()) records.values.clear();
  records.validity = validity_;
}

void LoadedRecordStore::RunWithRecords(const LoadedRecords& records, const std::function<void()>& read) {
  records_ = &records;
  has_missed_ = false;
  read();
  records_ = nullptr;
}

const std::optional<std::string>* LoadedRecordStore::FindLoaded(std::string_view key) const {
  if (records_ == nullptr || records_->validity.expired()) return nullptr;
  const auto found = records_->values.find(absl::string_view(key.data(), key.size()));
  return found != records_->values.end() ? &found->second : nullptr;
}

Result<std::optional<std::string>> LoadedRecordStore::Get(std::string_view key) {
  if (const std::optional<std::string>* loaded = FindLoaded(key)) return *loaded;
  Result<std::optional<std::string>> value = store_.GetCached(key);
  if (value.code() != ErrorCode::kWouldBlock) return value;
  ++blocking_read_count_;
  return store_.Get(key);
}

Result<std::optional<std::string>> LoadedRecordStore::GetCached(std::string_view key) {
  if (records_ == nullptr) return store_.GetCached(key);
  if (const std::optional<std::string>* loaded = FindLoaded(key)) return *loaded;
  if (has_missed_) return MakeError(ErrorCode::kWouldBlock);
  Result<std::optional<std::string>> value = store_.GetCached(key);
  has_missed_ = value.code() == ErrorCode::kWouldBlock;
  return value;
}

Task<Status> LoadedRecordStore::Write(std::vector<KeyValueUpdate> updates) {
  const Status status = co_await store_.Write(std::move(updates));
  validity_ = std::make_shared<Empty>();
  co_return status;
}

}  // namespace rowan
