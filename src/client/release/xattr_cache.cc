#include "client/release/xattr_cache.h"

namespace rowan {
namespace {

constexpr size_t kListedCapacityBytes = 48 * kMiB;
constexpr size_t kQueriedCapacityBytes = 8 * kMiB;
constexpr size_t kEntryOverheadBytes = 160;

ContentKey MakeKey(VolumeId volume, const Attributes& attributes) {
  return {volume, attributes.inode, attributes.content_version, attributes.change_time};
}

}  // namespace

XattrCache::XattrCache()
    : listed_values_(kListedCapacityBytes), names_(kQueriedCapacityBytes), values_(kQueriedCapacityBytes) {}

void XattrCache::AddListing(VolumeId volume, const ReleaseListing& listing) {
  for (const auto& [values, entry_indexes] : listing.xattrs) {
    const auto shared_values = std::make_shared<const XattrValues>(values);
    size_t byte_count = 0;
    for (const auto& [name, value] : values) byte_count += kEntryOverheadBytes + name.size() + value.size();
    for (const uint32_t index : entry_indexes) {
      if (index >= listing.page.entries.size()) continue;
      listed_values_.Insert(MakeKey(volume, listing.page.entries[index].attributes), shared_values,
                            kEntryOverheadBytes + byte_count / entry_indexes.size());
    }
  }
}

Task<Result<std::string>> XattrCache::GetValue(std::shared_ptr<ViewReader> reader, Attributes attributes,
                                               std::string name) {
  const ContentKey key = MakeKey(reader->view().volume, attributes);
  if (const auto* listed = listed_values_.Find(key)) {
    const auto found = (*listed)->find(name);
    if (found == (*listed)->end()) co_return MakeError(ErrorCode::kNoAttribute);
    co_return found->second;
  }
  if (const Result<std::string>* cached = values_.Find({key, name})) co_return *cached;
  Result<std::string> value = co_await reader->RunQuery(GetXattrQuery{attributes.inode, name});
  // Only the gateway refuses the trusted.* names to a host whose root squash has just begun.
  if (value.code() == ErrorCode::kNoAttribute ||
      (value.ok() && GetXattrQuery{attributes.inode, name}.GetProperties().access != RequiredAccess::kRoot)) {
    values_.Insert({key, name}, value, kEntryOverheadBytes + 2 * name.size() + (value.ok() ? value->size() : 0));
  }
  co_return value;
}

Task<Result<std::vector<std::string>>> XattrCache::ListNames(std::shared_ptr<ViewReader> reader,
                                                             Attributes attributes) {
  const ContentKey key = MakeKey(reader->view().volume, attributes);
  std::vector<std::string> names;
  if (const auto* listed = listed_values_.Find(key)) {
    for (const auto& [name, value] : **listed) names.push_back(name);
    co_return names;
  }
  if (const std::vector<std::string>* cached = names_.Find(key)) co_return *cached;
  ROWAN_CO_ASSIGN_OR_RETURN(names, co_await reader->RunQuery(ListXattrsQuery{attributes.inode}));
  size_t byte_count = kEntryOverheadBytes;
  for (const std::string& name : names) byte_count += sizeof(std::string) + name.size();
  co_return names_.Insert(key, std::move(names), byte_count);
}

}  // namespace rowan
