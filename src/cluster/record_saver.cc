#include "cluster/record_saver.h"

namespace rowan {

RecordSaver::RecordSaver(Runtime& runtime, std::string path, Duration min_interval,
                         std::function<std::string()> encode_value, Method method)
    : runtime_(runtime),
      path_(std::move(path)),
      min_interval_(min_interval),
      encode_value_(std::move(encode_value)),
      method_(method) {
  if (method != Method::kReplace) alternating_record_.emplace(runtime_.disk(), path_);
}

void RecordSaver::ScheduleSave() {
  ++change_count_;
  if (tasks_.size() == 0) tasks_.Spawn(SaveWhileDirty());
}

Task<Status> RecordSaver::Flush() {
  const uint64_t change_count = awaited_count_ = change_count_;
  const uint64_t begun_save_count = begun_save_count_;
  if (saved_count_ < change_count) flush_requested_.NotifyAll();
  while (saved_count_ < change_count) {
    if (ended_save_count_ > begun_save_count) co_return status_;
    co_await save_ended_.Wait();
  }
  co_return Status();
}

Task<Status> RecordSaver::SaveBytes(std::string bytes) {
  if (!alternating_record_) co_return co_await SaveRecordBytes(runtime_.disk(), path_, std::move(bytes));
  if (method_ == Method::kDuplicate) ROWAN_CO_RETURN_IF_ERROR(co_await alternating_record_->Save(bytes));
  co_return co_await alternating_record_->Save(std::move(bytes));
}

Task<> RecordSaver::SaveWhileDirty() {
  while (saved_count_ < change_count_) {
    const TimePoint next_time = runtime_.Now() + min_interval_;
    const uint64_t change_count = change_count_;
    ++begun_save_count_;
    const Status status = co_await SaveBytes(encode_value_());
    if (status.ok()) saved_count_ = change_count;
    if (status.ok() && save_handler_) save_handler_();
    if (!status.ok() && status_.ok()) LogWarning("cannot save {:?}: {}", path_, status);
    status_ = status;
    ++ended_save_count_;
    save_ended_.NotifyAll();
    if (!status.ok()) co_await runtime_.Sleep(std::max(Duration(), next_time - runtime_.Now()));
    while (awaited_count_ <= saved_count_ && co_await WaitUntil(runtime_, flush_requested_, next_time)) {
    }
  }
}

}  // namespace rowan
