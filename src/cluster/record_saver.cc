#include "cluster/record_saver.h"

namespace rowan {

RecordSaver::RecordSaver(Runtime& runtime, std::string path, Duration min_interval,
                         std::function<std::string()> encode_value, Method method)
    : runtime_(runtime), path_(std::move(path)), min_interval_(min_interval), encode_value_(std::move(encode_value)) {
  if (method == Method::kAlternate) alternating_record_.emplace(runtime_.disk(), path_);
}

void RecordSaver::ScheduleSave() {
  is_dirty_ = true;
  if (tasks_.size() == 0) tasks_.Spawn(SaveWhileDirty());
}

Task<> RecordSaver::SaveWhileDirty() {
  while (std::exchange(is_dirty_, false)) {
    const TimePoint start_time = runtime_.Now();
    const Status status = co_await (alternating_record_ ? alternating_record_->Save(encode_value_())
                                                        : SaveRecordBytes(runtime_.disk(), path_, encode_value_()));
    if (!status.ok()) {
      if (status_.ok()) LogWarning("cannot save {:?}: {}", path_, status);
      is_dirty_ = true;
    }
    status_ = status;
    co_await runtime_.Sleep(std::max(Duration(), start_time + min_interval_ - runtime_.Now()));
  }
}

}  // namespace rowan
