// A KeyValueStore that passes on the calls of a WriteBehindStore, as the base of one that intercepts some of them.
#pragma once

#include "runtime/key_value_store.h"

namespace rowan {

class StoreDecorator : public KeyValueStore {
 public:
  explicit StoreDecorator(KeyValueStore& store) : store_(store) {}

  Result<std::optional<std::string>> Get(std::string_view key) override { return store_.Get(key); }
  Result<std::optional<std::string>> GetCached(std::string_view key) override { return store_.GetCached(key); }
  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override {
    return store_.Scan(begin, end);
  }
  std::unique_ptr<KeyValueIterator> ScanCached(std::string_view begin, std::string_view end) override {
    return store_.ScanCached(begin, end);
  }
  std::unique_ptr<KeyValueStore> CreateSnapshot() override { return store_.CreateSnapshot(); }
  Task<Status> Write(std::vector<KeyValueUpdate> updates) override { return store_.Write(std::move(updates)); }
  Task<Status> Sync() override { return store_.Sync(); }
  Task<Status> RunWithWrites(std::function<Status()> work) override { return store_.RunWithWrites(std::move(work)); }

 protected:
  KeyValueStore& store_;
};

}  // namespace rowan
