#include "runtime/key_value_store.h"

#include <map>

namespace rowan {
namespace {

using Records = std::map<std::string, std::string, std::less<>>;

class CopyIterator final : public KeyValueIterator {
 public:
  CopyIterator(Records::const_iterator begin, Records::const_iterator end, Status status)
      : position_(begin), end_(end), status_(std::move(status)) {}

  bool is_valid() const override { return status_.ok() && position_ != end_; }
  std::string_view key() const override { return position_->first; }
  std::string_view value() const override { return position_->second; }
  void Next() override { ++position_; }
  Status status() const override { return status_; }

 private:
  Records::const_iterator position_;
  const Records::const_iterator end_;
  const Status status_;
};

class StoreCopy final : public ReadOnlyStore {
 public:
  explicit StoreCopy(KeyValueIterator& source) {
    for (; source.is_valid(); source.Next()) records_.emplace(source.key(), source.value());
    status_ = source.status();
  }

  Result<std::optional<std::string>> Get(std::string_view key) override {
    ROWAN_RETURN_IF_ERROR(status_);
    const auto found = records_.find(key);
    return found != records_.end() ? std::optional(found->second) : std::nullopt;
  }
  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override {
    return std::make_unique<CopyIterator>(records_.lower_bound(begin),
                                          end.empty() ? records_.end() : records_.lower_bound(std::max(begin, end)),
                                          status_);
  }

 private:
  Records records_;
  Status status_;
};

}  // namespace

Task<std::vector<Result<std::optional<std::string>>>> KeyValueStore::GetMany(std::vector<std::string> keys) {
  std::vector<Result<std::optional<std::string>>> values;
  values.reserve(keys.size());
  for (const std::string& key : keys) values.push_back(Get(key));
  co_return values;
}

std::unique_ptr<KeyValueStore> KeyValueStore::CreateSnapshot() { return std::make_unique<StoreCopy>(*Scan({}, {})); }

}  // namespace rowan
