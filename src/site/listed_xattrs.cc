#include "site/listed_xattrs.h"

namespace rowan {
namespace {

// An ACL has 8 bytes for each user or group, and Samba's xattrs have less than 1 KiB.
constexpr size_t kMaxInodeBytes = 4 * kKiB;
constexpr size_t kMaxInodeNameCount = 16;
constexpr size_t kMaxPageBytes = 512 * kKiB;

struct SizedXattrs {
  XattrValues values;
  size_t byte_count = 0;
};

std::optional<SizedXattrs> ReadXattrs(InodeId inode, const std::function<Result<Answer>(Query)>& answer_query) {
  const Result<Answer> names = answer_query(ListXattrsQuery{inode});
  if (!names.ok() || std::get<ListXattrsQuery::Answer>(*names).size() > kMaxInodeNameCount) return std::nullopt;
  SizedXattrs xattrs;
  for (const std::string& name : std::get<ListXattrsQuery::Answer>(*names)) {
    const Result<Answer> value = answer_query(GetXattrQuery{inode, name});
    if (!value.ok()) return std::nullopt;
    xattrs.byte_count += name.size() + (xattrs.values[name] = std::get<std::string>(*value)).size();
    if (xattrs.byte_count > kMaxInodeBytes) return std::nullopt;
  }
  return xattrs;
}

}  // namespace

std::vector<SharedXattrs> CollectXattrs(const DirectoryPage& page,
                                        const std::function<Result<Answer>(Query)>& answer_query) {
  std::map<XattrValues, std::vector<uint32_t>> indexes_by_values;
  size_t byte_count = 0;
  for (uint32_t index = 0; index < page.entries.size() && byte_count < kMaxPageBytes; ++index) {
    const Attributes& attributes = page.entries[index].attributes;
    std::optional<SizedXattrs> xattrs =
        attributes.has_xattrs ? ReadXattrs(attributes.inode, answer_query) : std::nullopt;
    if (!xattrs) continue;
    std::vector<uint32_t>& indexes = indexes_by_values[std::move(xattrs->values)];
    if (indexes.empty()) byte_count += xattrs->byte_count;
    indexes.push_back(index);
  }
  std::vector<SharedXattrs> shared;
  shared.reserve(indexes_by_values.size());
  for (auto& [values, indexes] : indexes_by_values) shared.push_back({values, std::move(indexes)});
  return shared;
}

}  // namespace rowan
