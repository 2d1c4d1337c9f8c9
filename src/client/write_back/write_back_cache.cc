#include "client/write_back/write_back_cache.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "client/write_back/buffering_gate.h"
#include "rpc/schema/extents_checksum.h"

namespace rowan {
namespace {

constexpr size_t kMaxDirtyBytes = 128 * kMiB;
constexpr Duration kFlushInterval = 1s;
constexpr Duration kIdleTimeout = 5s;
constexpr Duration kRetryInterval = 1s;
// A CloseFile that had to wait for a flush has missed the commit that it was meant to share, and waits for the next.
constexpr Duration kMaxCloseDelay = 2ms;
constexpr size_t kHistorySize = 16384;
// Pieces of at least this size are spread over several gateways. Smaller ones stay together, to share a commit.
constexpr size_t kMinSpreadBytes = 512 * kKiB;

// Who may keep these bits is the shard's decision, so nothing is buffered where they matter.
constexpr uint32_t kPrivilegeBits = S_ISUID | S_ISGID;

// Returns the inode that `operation` changes other than through a directory entry, or InodeId().
InodeId GetChangedInode(const Operation& operation) {
  for (const OperationTarget& target : GetProperties(operation).targets) {
    if (target.kind == OperationTarget::kContent || target.kind == OperationTarget::kPermissions) return target.inode;
  }
  return {};
}

bool OpensFileForWriting(const Operation& operation) {
  const auto* create = std::get_if<CreateInode>(&operation);
  const auto* set = std::get_if<SetAttributes>(&operation);
  return (create != nullptr && create->is_open_for_writing) || (set != nullptr && set->is_open_for_writing);
}

bool MayChangeLinkCount(const Operation& operation) {
  return !std::holds_alternative<CreateInode>(operation) &&
         std::ranges::count(GetProperties(operation).targets, OperationTarget::kEntry, &OperationTarget::kind) > 0;
}

// A recall waits for the payload, so that is limited to what the calling task's user can send in about a second.
bool IsMemoryFull(const WriteMemory& memory, ServerPool& pool) {
  const auto payload_bytes = memory.dirty_payload_bytes.find(current_task_user_id);
  return memory.dirty_bytes >= kMaxDirtyBytes || (payload_bytes != memory.dirty_payload_bytes.end() &&
                                                  payload_bytes->second >= pool.upload_window().GetProvenCapacity());
}

}  // namespace

// Creates the File of an inode if necessary, and keeps it in `files_`.
class WriteBackCache::FileReference {
 public:
  FileReference(WriteBackCache& cache, InodeId inode)
      : files_(cache.files_), position_(files_.try_emplace(inode).first) {
    ++position_->second.user_count;
  }
  FileReference(const FileReference&) = delete;
  FileReference& operator=(const FileReference&) = delete;
  ~FileReference() {
    File& file = position_->second;
    if (--file.user_count == 0 && !file.lease && file.error.ok() && !file.was_written) files_.erase(position_);
  }

  File& operator*() const { return position_->second; }
  File* operator->() const { return &position_->second; }

 private:
  std::map<InodeId, File>& files_;
  std::map<InodeId, File>::iterator position_;
};

WriteBackCache::Lease::Lease(WriteBackCache& cache, const Attributes& attributes, Version epoch)
    : gate(cache.keeper_.buffering_gate()),
      buffer(attributes, epoch, cache.memory_, cache.keeper_.retained_memory(),
             std::bind_front(&WriteBackCache::CommitPiece, &cache)),
      session(attributes.write_lease_holder),
      change_time(cache.pool_.runtime().Now()) {
  if (gate != nullptr) ++gate->write_lease_count;
}

WriteBackCache::Lease::~Lease() {
  if (gate != nullptr) --gate->write_lease_count;
}

WriteBackCache::WriteBackCache(ServerPool& pool, ViewReader& reader, SessionKeeper& keeper)
    : pool_(pool),
      reader_(reader),
      keeper_(keeper),
      buffered_change_count_(pool.runtime().metrics().GetValue("client_buffered_changes_total")),
      names_(kHistorySize),
      flushed_versions_(kHistorySize),
      watcher_(pool, reader.view().volume, std::bind_front(&SessionKeeper::session, &keeper),
               std::bind_front(&WriteBackCache::HandleNotice, this)),
      locks_(pool.runtime(), watcher_, keeper) {
  reader_.SetOverlay(this);
  timer_.Spawn(RunTimer());
  // The session may have leases that a predecessor of this process has acquired.
  watcher_.KeepWatching();
  InheritUnsavedChanges();
}

WriteBackCache::~WriteBackCache() { reader_.SetOverlay(nullptr); }

bool WriteBackCache::IsGateOpen() const {
  return keeper_.buffering_gate() == nullptr || keeper_.buffering_gate()->is_open;
}

bool WriteBackCache::CanBuffer(const File& file) const {
  const Lease* lease = file.lease.get();
  return lease != nullptr && IsGateOpen() && !lease->is_ending && file.error.ok() && lease->buffer.error().ok() &&
         (lease->buffer.attributes().mode & kPrivilegeBits) == 0 && watcher_.AreLeasesValid(lease->session);
}

bool WriteBackCache::CanBufferWrite(const File& file, const WriteData& write, size_t length) const {
  if (!CanBuffer(file) || length == 0 || length > std::min(kMaxIoBytes, pool_.upload_window().GetCapacity())) {
    return false;
  }
  const uint64_t size = file.lease->buffer.attributes().size;
  const uint64_t offset = write.is_append ? size : write.offset;
  // The only condition on extents that can be checked here is that the range is a hole, which holds past the end of the
  // file.
  const bool is_condition_met = !write.expected_extents_checksum ||
                                (offset >= size && write.expected_extents_checksum == ComputeExtentsChecksum({}));
  return is_condition_met && write.expected_size.value_or(size) == size && offset <= kMaxFileBytes - length &&
         file.lease->buffer.allowance().CoversWrite(length);
}

bool WriteBackCache::CanBufferAttributes(const File& file, const SetAttributes& change) const {
  if (!CanBuffer(file) || change.size || change.closes_file) return false;
  if (file.lease->buffer.WouldHideAuditedChange(change)) return false;
  if (keeper_.volume().is_root_squashed && (change.user_id || change.group_id)) return false;
  // Only the shard knows whether the new owner has room for the file.
  const bool changes_owner = change.user_id && change.user_id != file.lease->buffer.attributes().user_id;
  if (changes_owner && file.lease->buffer.allowance().is_limited()) return false;
  // A change of the mode also changes an ACL.
  return !change.mode || ((*change.mode & kPrivilegeBits) == 0 && !file.lease->buffer.attributes().has_xattrs);
}

Task<Result<MutationResult>> WriteBackCache::Mutate(Operation operation, BufferList data, Privilege privilege) {
  if (const auto* lock = std::get_if<SetLock>(&operation)) co_return co_await locks_.ApplyLock(*lock);
  if (const auto* close = std::get_if<CloseFile>(&operation)) co_return co_await CommitClose(*close);
  if (const auto* set = std::get_if<SetAttributes>(&operation); set && privilege == Privilege::kUnrestricted) {
    const FileReference file(*this, set->inode);
    if (file->mutex.available() == kExclusive && CanBufferAttributes(*file, *set)) {
      BeginBufferedChange(*file).buffer.AddAttributes(*set, pool_.runtime().GetWallTime());
      co_return MutationResult{.attributes = file->lease->buffer.attributes()};
    }
  }
  const bool requests_lease = OpensFileForWriting(operation) &&
                              co_await watcher_.ShouldRequestLease(LeaseKind::kWriteLease, GetChangedInode(operation));
  co_return co_await CommitThrough(std::move(operation), std::move(data), {privilege, requests_lease});
}

Task<Result<MutationResult>> WriteBackCache::WriteBuffered(WriteData write, Buffer data) {
  const FileReference file(*this, write.inode);
  const bool is_first_write = !std::exchange(file->was_written, true);
  // The results of the buffered writes raise the allowance.
  if (file->lease && !file->lease->buffer.allowance().CoversWrite(data.size())) co_await FlushFile(*file);
  const bool is_repeated = keeper_.mutation_journal().HasInheritedMutation();
  if (!is_repeated && CanBufferWrite(*file, write, data.size())) {
    co_await WaitForMemory(*file);
    const Semaphore::Permit permit = co_await file->mutex.Acquire(kExclusive);
    if (CanBufferWrite(*file, write, data.size())) {
      Lease& lease = BeginBufferedChange(*file);
      // Through gateways, small pieces use the links of several at once.
      const size_t direct_capacity = keeper_.UsesDirectWrites() ? pool_.upload_window().GetCapacity() : 0;
      const ByteRange range =
          lease.buffer.AddWrite(write, std::move(data), pool_.runtime().GetWallTime(), direct_capacity);
      const MutationResult result{.attributes = lease.buffer.attributes(), .range = range};
      // The write may commit before its request is answered, and a successor would then repeat that request.
      MutationJournal& journal = keeper_.mutation_journal();
      const uint64_t fingerprint = MutationJournal::ComputeFingerprint(write, range.length);
      journal.FinishMutation(journal.BeginMutation({.fingerprint = fingerprint,
                                                    .result = ConvertResult<RecordedResult, MutationResult>(result)}),
                             result);
      lease.buffer.SendPieces();
      co_return result;
    }
  }
  // A file that is opened for a single write, as a shared log is, gains nothing from a lease.
  const bool requests_lease =
      !is_first_write && co_await watcher_.ShouldRequestLease(LeaseKind::kWriteLease, write.inode);
  co_return co_await CommitThrough(write, std::move(data), {.requests_write_lease = requests_lease});
}

WriteBackCache::Lease& WriteBackCache::BeginBufferedChange(File& file) {
  Lease& lease = *file.lease;
  ++buffered_change_count_;
  lease.change_time = pool_.runtime().Now();
  lease.remote_read_count = 0;
  return lease;
}

Task<> WriteBackCache::WaitForMemory(File& file) {
  while (CanBuffer(file) && (file.lease->buffer.IsFull() || IsMemoryFull(memory_, pool_))) {
    for (auto& [inode, other] : files_) {
      if (other.lease && (&other == &file || IsMemoryFull(memory_, pool_))) {
        other.lease->buffer.StartFlush();
      }
    }
    co_await memory_.freed.Wait();
  }
}

Task<Result<MutationResult>> WriteBackCache::CommitThrough(Operation operation, BufferList data,
                                                           MutationOptions options) {
  const InodeId inode = GetChangedInode(operation);
  const FileReference file(*this, inode);
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  ROWAN_CO_RETURN_IF_ERROR(co_await FlushTargets(operation));
  const auto* set = std::get_if<SetAttributes>(&operation);
  const bool clears_loss = set != nullptr && set->size == 0 && !file->error.ok();
  Semaphore::Permit return_permit;
  if (clears_loss) {
    if (file->has_lost_attributes) co_return file->error;
    return_permit = co_await file->return_mutex.Acquire();
  }

  const uint64_t link_change_count = GetStableLinkChangeCount();
  const bool changes_links = MayChangeLinkCount(operation);
  link_change_count_ += changes_links;
  link_changes_in_flight_ += changes_links;
  bool is_outcome_known = false;
  const absl::Cleanup finish = [&] {
    link_change_count_ += changes_links;
    link_changes_in_flight_ -= changes_links;
    if (changes_links && !is_outcome_known) ForgetLinks(InodeId());
    // The buffer may now be wrong about the file.
    if (!is_outcome_known && file->lease) StartReturn(inode, file->lease->buffer.epoch());
  };
  // The predecessor that has sent this mutation may have used or returned the lease that came with it.
  options.requests_write_lease &= !is_stopped_ && IsGateOpen() && !keeper_.mutation_journal().HasInheritedMutation();
  Result<MutationResult> result = co_await keeper_.Commit(operation, std::move(data), options);
  is_outcome_known = result.code() != ErrorCode::kOutcomeUnknown;
  if (!result.ok()) co_return result;
  if (changes_links && result->attributes) ForgetLinks(result->attributes->inode);
  if (result->replaced_file) ForgetLinks(result->replaced_file);
  if (clears_loss) {
    if (file->lease && !file->lease->buffer.error().ok()) DropLease(*file);
    ClearLoss(*file);
  }
  file->committed_version = std::max(file->committed_version, result->version);
  if (file->lease && result->attributes) file->lease->buffer.ResetContent(*result->attributes);
  if (options.requests_write_lease && result->lease_epoch) {
    AdoptLease(operation, *result, link_change_count == link_change_count_);
  }
  co_return result;
}

Task<Status> WriteBackCache::FlushTargets(const Operation& operation) {
  const auto* rename = std::get_if<RenameEntry>(&operation);
  const OperationTargets targets = GetProperties(operation).targets;
  for (const OperationTarget& target : targets) {
    if (target.kind != OperationTarget::kEntry) {
      const Status status = co_await Flush(target.inode);
      // Setting attributes reports no lost write, and can truncate the file to get rid of it.
      if (!std::holds_alternative<SetAttributes>(operation)) ROWAN_CO_RETURN_IF_ERROR(status);
    } else if (rename != nullptr && (&target == &targets.front() || rename->mode == RenameMode::kExchange)) {
      const InodeId* inode = names_.Find({target.inode, std::string(target.name)});
      if (inode != nullptr) ROWAN_CO_RETURN_IF_ERROR(co_await FlushBeforeRename(*inode));
    }
  }
  co_return Status();
}

// A file must not appear under its new name without its data, even if this host dies. Its attributes need not be
// waited for, and then share the rename's commit.
Task<Status> WriteBackCache::FlushBeforeRename(InodeId inode) {
  const std::shared_ptr<Lease> lease = FindCurrentLease(inode);
  if (!lease || lease->buffer.HasUncommittedData()) co_return co_await Flush(inode);
  lease->buffer.StartFlush();
  co_return Status();
}

Task<Status> WriteBackCache::Flush(InodeId inode) {
  if (!files_.contains(inode)) co_return Status();
  const FileReference file(*this, inode);
  co_await FlushFile(*file);
  co_return file->error;
}

Task<Status> WriteBackCache::SyncFile(InodeId inode) {
  const FileReference file(*this, inode);
  co_await FlushFile(*file);
  const Version epoch = file->unreturned_epoch;
  if (!file->error.ok() || !epoch) co_return file->error;
  if (epoch > last_break_version_ && watcher_.AreLeasesValid(file->unreturned_session)) co_return Status();
  if (file->lease && !file->lease->is_ending) StartReturn(inode, epoch);
  // The changes are saved, so an outage that delays the return is no error.
  const TimePoint deadline = pool_.runtime().Now() + kWriteLeaseDuration;
  while (file->unreturned_epoch == epoch && co_await WaitUntil(pool_.runtime(), file->lease_returned, deadline)) {
  }
  co_return Status();
}

Task<> WriteBackCache::FlushFile(File& file) {
  if (recoveries_.size() > 0) co_await recoveries_.Join();
  const std::shared_ptr<Lease> lease = file.lease;
  if (!lease) co_return;
  co_await lease->buffer.Flush();
  if (file.lease != lease || lease->buffer.error().ok()) co_return;
  RecordLoss(file, lease->buffer.unsaved_changes(), lease->buffer.error());
  if (!lease->is_ending) StartReturn(lease->buffer.attributes().inode, lease->buffer.epoch());
}

Task<> WriteBackCache::StopBuffering() {
  is_stopped_ = true;
  std::vector<Task<Status>> flushes;
  for (const auto& [inode, file] : files_) {
    if (!file.lease) continue;
    StartReturn(inode, file.lease->buffer.epoch());
    flushes.push_back(Flush(inode));
  }
  co_await RunAll(std::move(flushes));
  co_await JoinWithTimeout(pool_.runtime(), returns_, kRetryInterval);
}

// The shard ends whichever lease the session has, so no request for another may be in flight.
Task<Result<MutationResult>> WriteBackCache::CommitClose(CloseFile close) {
  const FileReference file(*this, close.inode);
  if (file->lease && file->lease->buffer.HasUncommittedChanges()) {
    co_await FlushFile(*file);
    co_await keeper_.WaitForNextMutation(kMaxCloseDelay);
  }
  const Semaphore::Permit permit = co_await file->mutex.Acquire(kExclusive);
  co_await FlushFile(*file);
  if (file->lease && file->lease->name) close.follow_up_lookup = std::apply(MakePathLookup, *file->lease->name);
  DropLease(*file);
  if (!file->error.ok()) close.failure = UnfinishedCause::kWriteBackFailed;
  Result<MutationResult> result = co_await keeper_.Commit(close, {}, {});
  if (IsRetryable(result.code())) co_return result;
  ClearLoss(*file);
  file->unreturned_epoch = Version();
  file->lease_returned.NotifyAll();
  file->was_written = false;
  co_return result;
}

Task<Result<MutationResult>> WriteBackCache::CommitPiece(Operation operation, BufferList data) {
  const size_t spread_bytes = data.size() >= kMinSpreadBytes ? data.size() : 0;
  return keeper_.Commit(std::move(operation), std::move(data), {.spread_bytes = spread_bytes});
}

void WriteBackCache::ForgetLinks(InodeId inode) {
  const auto [begin, end] = inode ? files_.equal_range(inode) : std::pair(files_.begin(), files_.end());
  for (const auto& [id, file] : std::ranges::subrange(begin, end)) {
    if (!file.lease) continue;
    file.lease->is_link_count_known = false;
    file.lease->name.reset();
  }
}

void WriteBackCache::AdoptLease(const Operation& operation, const MutationResult& result, bool are_links_known) {
  if (!result.attributes) return;
  const InodeId inode = result.attributes->inode;
  const Version epoch = result.lease_epoch;
  const FileReference file(*this, inode);
  if (file->lease && file->lease->buffer.epoch() > epoch) return;
  DropLease(*file);
  // The reply to a concurrent mutation, which applied later, may have arrived first.
  if (is_stopped_ || watcher_.MayHaveMissedRecall(epoch) || file->committed_version > epoch) {
    return StartReturn(inode, epoch);
  }
  file->lease = std::make_shared<Lease>(*this, *result.attributes, epoch);
  file->lease->record = RetainedRecord(keeper_.retained_memory(), RecordKind::kWriteLease);
  file->lease->record.Store(ReturnWriteLease{inode, epoch});
  file->lease->is_link_count_known = are_links_known;
  file->lease->buffer.allowance().UpdateLimit(result.allowance);
  file->unreturned_epoch = epoch;
  file->unreturned_session = file->lease->session;
  if (const auto* create = std::get_if<CreateInode>(&operation); create != nullptr && !create->is_anonymous) {
    names_.Insert({create->directory, create->name}, inode);
    if (are_links_known) file->lease->name.emplace(create->directory, create->name);
  }
}

void WriteBackCache::StartReturn(InodeId inode, Version epoch) {
  std::shared_ptr<Lease> lease = FindLease(inode);
  if (lease && lease->buffer.epoch() > epoch) return;
  if (lease) lease->is_ending = true;
  returns_.Spawn(RunReturn(inode, std::move(lease), epoch));
}

// It takes no permit of File::mutex, because a mutation that holds one may be waiting for another host's recall.
Task<> WriteBackCache::RunReturn(InodeId inode, std::shared_ptr<Lease> lease, Version epoch) {
  const FileReference file(*this, inode);
  if (recoveries_.size() > 0) co_await recoveries_.Join();
  RetainedRecord record;  // Outlasts the lease until the shard has its return.
  if (lease) {
    co_await lease->buffer.Flush();
    record = std::move(lease->record);
    if (file->lease == std::exchange(lease, nullptr)) DropLease(*file);
  }
  for (;; co_await pool_.runtime().Sleep(kRetryInterval)) {
    const Semaphore::Permit permit = co_await file->return_mutex.Acquire();
    const ReturnWriteLease operation{inode, epoch, !file->error.ok()};
    if (!IsRetryable((co_await keeper_.Commit(operation, {}, {})).code())) break;
  }
  if (file->unreturned_epoch <= epoch) file->unreturned_epoch = Version();
  file->lease_returned.NotifyAll();
}

void WriteBackCache::DropLease(File& file) {
  const std::shared_ptr<Lease> lease = std::exchange(file.lease, nullptr);
  if (!lease) return;
  const Attributes& attributes = lease->buffer.attributes();
  flushed_versions_.Insert(attributes.inode, attributes.content_version);
  if (!lease->buffer.error().ok()) RecordLoss(file, lease->buffer.unsaved_changes(), lease->buffer.error());
}

void WriteBackCache::HandleNotice(const RecallNotice& notice) {
  last_break_version_ = std::max(last_break_version_, notice.last_break_version);
  for (const Recall& recall : notice.recalls) {
    recall.kind == LeaseKind::kWriteLease ? StartReturn(recall.inode, recall.epoch) : locks_.HandleRecall(recall);
  }
  for (const auto& [inode, file] : files_) {
    if (file.lease && !file.lease->is_ending && file.lease->buffer.epoch() <= notice.last_break_version) {
      StartReturn(inode, file.lease->buffer.epoch());
    }
  }
}

Task<> WriteBackCache::RunTimer() {
  while (true) {
    co_await pool_.runtime().Sleep(kFlushInterval);
    locks_.ReturnIdleDelegations();
    for (const auto& [inode, file] : files_) {
      if (!file.lease) continue;
      watcher_.KeepWatching();
      file.lease->buffer.StartFlush();
      const bool is_idle = file.lease->change_time < pool_.runtime().Now() - kIdleTimeout;
      if (!file.lease->is_ending && (is_idle || !CanBuffer(file))) StartReturn(inode, file.lease->buffer.epoch());
    }
  }
}

}  // namespace rowan
