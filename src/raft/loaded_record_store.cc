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

Result<std::optional<std::string>> LoadedRecordStore::Get(std::string_view key) {
  Result<std::optional<std::string>> value = store_.GetCached(key);
  if (value.code() != ErrorCode::kWouldBlock) return value;
  ++blocking_read_count_;
  return store_.Get(key);
}

Result<std::optional<std::string>> LoadedRecordStore::GetCached(std::string_view key) {
  if (records_ == nullptr) return store_.GetCached(key);
  if (!records_->validity.expired()) {
    const auto found = records_->values.find(absl::string_view(key.data(), key.size()));
    if (found != records_->values.end()) return found->second;
  }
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
