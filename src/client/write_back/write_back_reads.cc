// The reads of a client with write leases. Each sees every change that the client has buffered before it began.
#include "client/write_back/write_back_cache.h"

namespace rowan {
namespace {

// A file that is only being read is better off with a read lease, which allows caching and read-ahead.
constexpr size_t kMaxRemoteReadCount = 32;

}  // namespace

std::shared_ptr<WriteBackCache::Lease> WriteBackCache::FindLease(InodeId inode) const {
  const auto found = files_.find(inode);
  return found != files_.end() ? found->second.lease : nullptr;
}

std::shared_ptr<WriteBackCache::Lease> WriteBackCache::FindCurrentLease(InodeId inode) const {
  const auto found = files_.find(inode);
  if (found == files_.end() || !pool_.options().uses_leases) return nullptr;
  const File& file = found->second;
  return CanBuffer(file) && file.mutex.available() == kExclusive ? file.lease : nullptr;
}

std::optional<Result<Answer>> WriteBackCache::AnswerLocally(const Query& query) {
  if (const auto* get = std::get_if<GetXattrQuery>(&query)) {
    const std::shared_ptr<Lease> lease = FindCurrentLease(get->inode);
    if (lease && !lease->buffer.attributes().has_xattrs) return MakeError(ErrorCode::kNoAttribute);
  }
  std::shared_ptr<Lease> lease;
  if (const auto* get = std::get_if<GetAttributesQuery>(&query)) lease = FindCurrentLease(get->inode);
  if (const auto* lookup = std::get_if<LookupQuery>(&query); lookup != nullptr && !files_.empty()) {
    const EntryName name{lookup->directory, lookup->name};
    if (const InodeId* inode = names_.Find(name)) lease = FindCurrentLease(*inode);
    if (lease && lease->name != name) return std::nullopt;
  }
  if (lease && lease->is_link_count_known && link_changes_in_flight_ == 0) return Answer(lease->buffer.attributes());
  return std::nullopt;
}

Task<Result<Answer>> WriteBackCache::AnswerQuery(Query query) {
  if (recoveries_.size() > 0) co_await recoveries_.Join();
  if (std::optional<Result<Answer>> answer = AnswerLocally(query)) co_return *std::move(answer);
  const QueryProperties properties = GetProperties(query);
  if (properties.buffered_writes == BufferedWrites::kMerged) {
    co_return co_await FetchAttributes(std::move(query));
  }
  if (const auto* test = std::get_if<TestLockQuery>(&query)) {
    if (const auto conflict = co_await locks_.TestLock(test->inode, test->lock)) co_return Answer(*conflict);
  }
  if (properties.buffered_writes == BufferedWrites::kFlushed) {
    std::ignore = co_await Flush(properties.inode);
  }
  co_return co_await reader_.QueryCommittedState(std::move(query));
}

Task<Result<Answer>> WriteBackCache::FetchAttributes(Query query) {
  const auto* lookup = std::get_if<LookupQuery>(&query);
  for (InodeId flushed_inode;;) {
    const uint64_t link_change_count = GetStableLinkChangeCount();
    Result<Answer> answer = co_await reader_.QueryCommittedState(query);
    const Attributes* committed = GetAttributes(answer);
    if (committed == nullptr || committed->inode == flushed_inode) co_return answer;
    const std::shared_ptr<Lease> lease = FindCurrentLease(committed->inode);
    if (lookup != nullptr && files_.contains(committed->inode)) {
      names_.Insert({lookup->directory, lookup->name}, committed->inode);
    }
    if (lease && committed->content_version >= lease->buffer.epoch()) {
      const bool are_links_known = link_change_count == link_change_count_;
      if (are_links_known || !lease->is_link_count_known) lease->buffer.UpdateLinks(*committed);
      lease->is_link_count_known |= are_links_known;
      if (are_links_known && lookup != nullptr) lease->name.emplace(lookup->directory, lookup->name);
      Attributes attributes = lease->buffer.attributes();
      attributes.link_count = committed->link_count;
      co_return Answer(attributes);
    }
    const Version* flushed_version = flushed_versions_.Find(committed->inode);
    if (!FindLease(committed->inode) &&
        (flushed_version == nullptr || *flushed_version <= committed->content_version)) {
      co_return answer;
    }
    flushed_inode = committed->inode;
    std::ignore = co_await Flush(flushed_inode);
  }
}

Task<Result<BufferList>> WriteBackCache::ReadRange(InodeId inode, ByteRange range) {
  if (const std::shared_ptr<Lease> lease = FindCurrentLease(inode); lease && range.length <= kMaxIoBytes) {
    const WriteBuffer& buffer = lease->buffer;
    if (buffer.CoversRange(range)) co_return BufferList(buffer.ReadRange(range, {}));
    const uint64_t change_count = buffer.change_count();
    ROWAN_CO_ASSIGN_OR_RETURN(const BufferList committed_data, co_await reader_.ReadCommitted(inode, range));
    if (FindCurrentLease(inode) == lease && buffer.change_count() == change_count) {
      if (++lease->remote_read_count == kMaxRemoteReadCount) StartReturn(inode, buffer.epoch());
      co_return BufferList(buffer.ReadRange(range, committed_data));
    }
  }
  if (files_.contains(inode)) std::ignore = co_await Flush(inode);
  co_return co_await reader_.ReadCommitted(inode, range);
}

}  // namespace rowan
