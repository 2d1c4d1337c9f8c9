// The store below a group's WriteBehindStore. It answers from the values that reader threads have returned, so that the
// loop does not read them from RocksDB a second time (journal/uncached-queries.md).
//
// A loaded value is valid until a Write completes that may have overlapped or followed its load. Until then the
// WriteBehindStore still shadows every key of that Write.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/codec.h"
#include "runtime/store_decorator.h"

namespace rowan {

// The values that one caller has loaded. They are its own, so that no other caller's loads can evict them.
struct LoadedRecords {
  std::weak_ptr<const Empty> validity;  // Taken before the loads began.
  absl::flat_hash_map<std::string, std::optional<std::string>> values;
};

class LoadedRecordStore final : public StoreDecorator {
 public:
  using StoreDecorator::StoreDecorator;

  // Call it before a load into `records`. Drops their values if those are outdated.
  void BeginLoad(LoadedRecords& records) const;
  // Calls `read`, during which Get and GetCached answer from `records`. After its first miss, GetCached no longer
  // searches the store's cache: the caller must wait for a load anyway, and the search costs the loop more than the
  // value's decoding.
  void RunWithRecords(const LoadedRecords& records, const std::function<void()>& read);
  // The calls of Get that have waited for the disk since the last call of this function.
  uint64_t TakeBlockingReadCount() { return std::exchange(blocking_read_count_, 0); }

  Result<std::optional<std::string>> Get(std::string_view key) override;
  Result<std::optional<std::string>> GetCached(std::string_view key) override;
  Task<Status> Write(std::vector<KeyValueUpdate> updates) override;

 private:
  const std::optional<std::string>* FindLoaded(std::string_view key) const;

  std::shared_ptr<const Empty> validity_ = std::make_shared<Empty>();
  const LoadedRecords* records_ = nullptr;  // Set during RunWithRecords.
  bool has_missed_ = false;
  uint64_t blocking_read_count_ = 0;
};

}  // namespace rowan
