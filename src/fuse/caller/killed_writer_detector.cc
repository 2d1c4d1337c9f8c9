#include "fuse/caller/killed_writer_detector.h"

#include <algorithm>
#include <ranges>

namespace rowan {
namespace {

// The writes of a copy over SMB are multiples of this size, except for the last one.
constexpr uint64_t kSmbCopyAlignmentBytes = 64 * kKiB;

}  // namespace

KilledWriterDetector::KilledWriterDetector(Runtime& runtime, CallerInspector& inspector, RetainedFields fields,
                                           std::function<void()> save_record)
    : inspector_(inspector),
      fields_(fields),
      save_record_(std::move(save_record)),
      unclosed_writers_(inspector),
      signaled_writers_(runtime, inspector, save_record_) {}

void KilledWriterDetector::RestoreWriters() {
  for (const auto& [handle, is_writable] : fields_.handles) {
    if (!is_writable) continue;
    for (const pid_t thread_id : fields_.writers.mapper_thread_ids) unclosed_writers_.AddMapper(thread_id, handle);
  }
  for (const pid_t process_id : fields_.writers.process_ids) {
    signaled_writers_.RecordChange(process_id, SignaledWriters::kUnknownHandle,
                                   fields_.has_unsynced_data && !fields_.awaits_first_data);
  }
}

bool KilledWriterDetector::IsWritable(uint64_t handle) const {
  const auto found = fields_.handles.find(handle);
  return found != fields_.handles.end() && found->second;
}

void KilledWriterDetector::RecordOpener(uint64_t handle, pid_t process_id) {
  if (process_id == 0 || !IsWritable(handle)) return;
  fields_.openers[handle] = process_id;
  save_record_();
}

void KilledWriterDetector::RecordDirectUse(pid_t thread_id) {
  if (!opener_only_process_ids_.empty()) opener_only_process_ids_.erase(inspector_.FindProcess(thread_id));
}

void KilledWriterDetector::AddWriter(pid_t thread_id) {
  if (thread_id == 0) return;
  fields_.writers.AddWriter(inspector_, thread_id);
  RecordDirectUse(thread_id);
  unclosed_writers_.AddWriter(thread_id);
  signaled_writers_.AddWriter(thread_id);
}

// It is no unclosed writer, because it may have closed its descriptor already.
void KilledWriterDetector::PromoteOpener(pid_t thread_id, uint64_t handle) {
  const auto opener = fields_.openers.find(handle);
  if (opener == fields_.openers.end()) return;
  // The kernel writes a page through any writable handle.
  if (thread_id == 0 && std::ranges::count(fields_.handles | std::views::values, true) > 1) return;
  const std::set<pid_t>& writer_ids = fields_.writers.process_ids;
  if (!writer_ids.contains(opener->second)) {
    std::erase_if(opener_only_process_ids_, [&](pid_t process_id) { return !writer_ids.contains(process_id); });
    opener_only_process_ids_.insert(opener->second);
  }
  fields_.writers.AddWriter(inspector_, opener->second);
  if (opener->second != thread_id) signaled_writers_.AddWriter(opener->second);
  fields_.openers.erase(opener);
  save_record_();
}

void KilledWriterDetector::RecordChange(pid_t thread_id, uint64_t handle, bool has_unsynced_data) {
  PromoteOpener(thread_id, handle);
  signaled_writers_.RecordChange(thread_id, handle, has_unsynced_data);
  if (has_unsynced_data && thread_id != 0 && !std::exchange(fields_.has_unsynced_data, true)) save_record_();
}

void KilledWriterDetector::RecordPageFault(pid_t thread_id, uint64_t handle) {
  if (!IsWritable(handle)) return;
  fields_.writers.AddMapper(inspector_, thread_id);
  RecordDirectUse(thread_id);
  unclosed_writers_.AddMapper(thread_id, handle);
  save_record_();
}

void KilledWriterDetector::RecordSync() {
  signaled_writers_.RecordSync();
  if (std::exchange(fields_.has_unsynced_data, false)) save_record_();
}

void KilledWriterDetector::ForgetEarlierWriting() {
  ForgetEmptyFileHolders();
  fields_.announced_size = 0;
  fields_.has_unsynced_data = false;
  signaled_writers_.ForgetSignals();
}

void KilledWriterDetector::SetAnnouncedSize(uint64_t size) {
  fields_.announced_size = size;
  fields_.max_write_end_offset = 0;
}

void KilledWriterDetector::RecordWriteEnd(uint64_t end_offset) {
  if (fields_.announced_size == 0 || end_offset <= fields_.max_write_end_offset) return;
  fields_.max_write_end_offset = end_offset;
  save_record_();
}

bool KilledWriterDetector::RecordDescriptorClose(pid_t thread_id, uint64_t handle) {
  if (!IsWritable(handle) && !opener_only_process_ids_.empty() &&
      opener_only_process_ids_.contains(inspector_.FindProcess(thread_id))) {
    return false;
  }
  const bool is_killed = fields_.writers.RecordClose(inspector_, thread_id);
  if (IsWritable(handle)) {
    unclosed_writers_.RecordClose(thread_id);
    signaled_writers_.RecordClose(thread_id, handle, fields_.handles);
    if (has_kill_candidates()) save_record_();
  }
  return is_killed;
}

Task<> KilledWriterDetector::RecordEmptyFileClose(pid_t thread_id, uint64_t node) {
  const bool is_opener = thread_id != 0 && fields_.writers.process_ids.contains(inspector_.FindProcess(thread_id));
  co_await fields_.empty_file_holders.RecordClose(inspector_, thread_id, node, is_opener);
  save_record_();
}

bool KilledWriterDetector::RecordRelease(uint64_t handle, bool was_writable) {
  signaled_writers_.ForgetHandle(handle);
  fields_.openers.erase(handle);
  return was_writable && unclosed_writers_.RecordRelease(handle);
}

bool KilledWriterDetector::RecordLastClose() {
  fields_.has_unsynced_data = false;
  signaled_writers_.ForgetWriters();
  const uint64_t end_offset = fields_.max_write_end_offset;
  const uint64_t announced_size = std::exchange(fields_.announced_size, 0);
  return end_offset > 0 && end_offset < announced_size && end_offset % kSmbCopyAlignmentBytes == 0;
}

}  // namespace rowan
