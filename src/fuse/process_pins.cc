#include "fuse/process_pins.h"

#include <fcntl.h>

#include <cerrno>

#include "fuse/process_status.h"

namespace rowan {
namespace {

constexpr size_t kMaxPinCount = 4096;
constexpr size_t kMaxKnownThreadCount = 1024;
constexpr int kMaxSearchStepCount = 4096;

FileDescriptor OpenProcessDirectory(pid_t id) {
  return FileDescriptor(open(fmt::format("/proc/{}", id).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

bool ProcessPins::Binding::IsAlive() const { return faccessat(directory.get(), "status", F_OK, 0) == 0; }

ProcessPins::ProcessPins() : known_threads_(kMaxKnownThreadCount) {}

Status ProcessPins::AddPin(pid_t root_id, ReleaseNumber release) {
  if (pins_.size() >= kMaxPinCount && ListPinnedReleases().size() >= kMaxPinCount) return MakeError(ErrorCode::kBusy);
  FileDescriptor directory = OpenProcessDirectory(root_id);
  // The id is 0 for a process outside this one's PID namespace.
  if (!directory.is_valid()) return MakeError(ErrorCode::kNotSupported);
  pins_.insert_or_assign(root_id, Binding{std::move(directory), release});
  known_threads_.Erase(root_id);
  return {};
}

ReleaseNumber ProcessPins::FindPinnedRelease(pid_t thread_id) {
  if (pins_.empty()) return {};
  if (const Binding* known = known_threads_.Find(thread_id); known && known->IsAlive()) return known->release;
  return known_threads_.Insert(thread_id, {OpenProcessDirectory(thread_id), SearchAncestors(thread_id)}).release;
}

ReleaseNumber ProcessPins::SearchAncestors(pid_t thread_id) const {
  pid_t id = thread_id;
  pid_t missing_id = 0;
  for (int step = 0; step < kMaxSearchStepCount && id != 0; ++step) {
    if (const auto pin = pins_.find(id); pin != pins_.end() && pin->second.IsAlive()) return pin->second.release;
    if (const auto status = ReadProcessStatus(id)) {
      id = status->parent_id;
    } else if (std::exchange(missing_id, id) != id) {
      id = thread_id;  // That ancestor has just exited, and its children have a new parent.
    } else {
      break;  // It is hidden, as another user's process may be.
    }
  }
  return {};
}

std::vector<ReleaseNumber> ProcessPins::ListPinnedReleases() {
  std::erase_if(pins_, [](const auto& pin) { return !pin.second.IsAlive(); });
  if (pins_.empty()) known_threads_.Clear();
  std::vector<ReleaseNumber> releases;
  for (const auto& [id, pin] : pins_) releases.push_back(pin.release);
  return releases;
}

}  // namespace rowan
