#include "client/jobs/process_pins.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>

#include "runtime/local_files.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr size_t kMaxPinCount = 4096;
constexpr size_t kMaxKnownThreadCount = 1024;
constexpr int kMaxSearchStepCount = 4096;
constexpr char kStatePath[] = "pins";

struct SavedPin {
  using Format = StoredRecordFormat;
  uint32_t root_id = 0;
  std::string identity;
  ReleaseNumber release;

  static constexpr size_t kBaseFieldCount = 3;
  std::string channel_key;  // Empty before feature version 4.
};

// Each binding holds a descriptor. The pins and the known threads may each take a quarter of RLIMIT_NOFILE.
size_t LimitBindingCount(size_t max_count) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? std::clamp<size_t>(limit.rlim_cur / 4, 1, max_count) : max_count;
}

// The boot id and the start time, which no later process with this id shares. Empty if the process is not visible.
std::string ReadProcessIdentity(pid_t id) {
  constexpr size_t kStartTimeField = 22;
  const Result<std::string> boot_id = ReadLocalFile("/proc/sys/kernel/random/boot_id", kKiB);
  const std::string start_time = ReadStatField(id, kStartTimeField);
  return start_time.empty() || !boot_id.ok() ? start_time : *boot_id + start_time;
}

FileDescriptor OpenProcessDirectory(pid_t id) {
  return FileDescriptor(open(fmt::format("/proc/{}", id).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

bool IsAlive(const FileDescriptor& directory) { return faccessat(directory.get(), "status", F_OK, 0) == 0; }

}  // namespace

auto ProcessPins::MakePin(pid_t root_id, ReleaseNumber release) -> std::shared_ptr<Pin> {
  return std::make_shared<Pin>(Pin{OpenProcessDirectory(root_id), release, ReadProcessIdentity(root_id)});
}

ProcessPins::ProcessPins(Runtime& runtime, RetainedMemory* memory, std::string channel_key)
    : channel_key_(std::move(channel_key)),
      known_threads_(LimitBindingCount(kMaxKnownThreadCount)),
      file_(runtime, kStatePath, {memory, RecordKind::kPins}) {
  file_.SetDurability(Durability::kBuffered);  // No job outlives a crash of the host.
}

Task<> ProcessPins::Load() {
  const auto saved_pins = co_await file_.LoadOrDefault<std::vector<SavedPin>>();
  for (const SavedPin& pin : saved_pins) {
    // The job then has a tag and no pin, and so gets ESTALE.
    if (!pin.channel_key.empty() && pin.channel_key != channel_key_) continue;
    const auto root_id = static_cast<pid_t>(pin.root_id);
    std::shared_ptr<Pin> restored = MakePin(root_id, pin.release);
    if (restored->identity == pin.identity) pins_.insert_or_assign(root_id, std::move(restored));
  }
  has_pins_ = !pins_.empty();
  has_had_pins_ = !saved_pins.empty();
  tasks_.Spawn(SavePins());  // Reserves the disk space.
}

Task<Status> ProcessPins::AddPin(pid_t root_id, ReleaseNumber release) {
  const size_t max_count = LimitBindingCount(kMaxPinCount);
  if (pins_.size() >= max_count && ListPinnedReleases().size() >= max_count) co_return MakeError(ErrorCode::kBusy);
  std::shared_ptr<Pin> pin = MakePin(root_id, release);
  // The id is 0 for a process outside this one's PID namespace.
  if (pin->identity.empty()) co_return MakeError(ErrorCode::kNotSupported);
  pins_.insert_or_assign(root_id, std::move(pin));
  has_pins_ = true;
  has_had_pins_ = true;
  {
    const std::lock_guard lock(mutex_);
    known_threads_.Erase(root_id);
  }
  co_await SavePins();
  co_return {};
}

Task<> ProcessPins::SavePins() {
  std::vector<SavedPin> saved_pins;
  for (const auto& [id, pin] : pins_) {
    saved_pins.push_back({static_cast<uint32_t>(id), pin->identity, pin->release, channel_key_});
  }
  co_await file_.SaveBestEffort(saved_pins);
}

bool ProcessPins::SetJobName(pid_t root_id, std::string name) {
  const auto pin = pins_.find(root_id);
  if (pin == pins_.end() || !IsAlive(pin->second->directory)) return false;
  pin->second->job_name = std::move(name);
  has_job_names_ = true;
  return true;
}

std::string ProcessPins::FindJobName(pid_t thread_id) {
  const std::shared_ptr<const Binding> binding = has_job_names_ ? FindBinding(thread_id) : nullptr;
  return binding && binding->pin ? binding->pin->job_name : "";
}

auto ProcessPins::FindKnownBinding(pid_t thread_id) -> std::shared_ptr<const Binding> {
  std::unique_lock lock(mutex_);
  const auto* found = known_threads_.Find(thread_id);
  const std::shared_ptr<const Binding> known = found != nullptr ? *found : nullptr;
  lock.unlock();
  return known && IsAlive(known->directory) && (!known->pin || IsAlive(known->pin->directory)) ? known : nullptr;
}

std::optional<ReleaseNumber> ProcessPins::FindKnownRelease(pid_t thread_id) {
  if (!has_pins_) return ReleaseNumber();
  const std::shared_ptr<const Binding> known = FindKnownBinding(thread_id);
  return known ? std::optional(known->GetRelease()) : std::nullopt;
}

auto ProcessPins::FindBinding(pid_t thread_id) -> std::shared_ptr<const Binding> {
  if (std::shared_ptr<const Binding> known = FindKnownBinding(thread_id)) return known;
  Binding binding{OpenProcessDirectory(thread_id)};
  const std::optional<std::shared_ptr<const Pin>> pin = SearchAncestors(thread_id);
  // The error may be transient, as EMFILE is, so this answer is not cached.
  if (!pin) return nullptr;
  binding.pin = *pin;
  const auto shared_binding = std::make_shared<const Binding>(std::move(binding));
  const std::lock_guard lock(mutex_);
  return known_threads_.Insert(thread_id, shared_binding);
}

ReleaseNumber ProcessPins::FindPinnedRelease(pid_t thread_id) {
  const std::shared_ptr<const Binding> binding = has_pins_ ? FindBinding(thread_id) : nullptr;
  return binding ? binding->GetRelease() : ReleaseNumber();
}

auto ProcessPins::SearchAncestors(pid_t thread_id) const -> std::optional<std::shared_ptr<const Pin>> {
  pid_t id = thread_id;
  pid_t missing_id = 0;
  for (int step = 0; step < kMaxSearchStepCount && id != 0; ++step) {
    if (const auto pin = pins_.find(id); pin != pins_.end() && IsAlive(pin->second->directory)) return pin->second;
    const std::optional<ProcessStatus> status = ReadProcessStatus(id);
    // A process that is reaped during the read has the parent 0, so only a second walk shows that one is the top.
    if (status && (status->parent_id != 0 || id == 1 || id == missing_id)) {
      id = status->parent_id;
    } else if (std::exchange(missing_id, id) != id) {
      id = thread_id;  // That ancestor has just exited, and its children have a new parent.
    } else {
      return std::nullopt;  // It may be hidden, as another user's process can be.
    }
  }
  return nullptr;
}

std::vector<ReleaseNumber> ProcessPins::ListPinnedReleases() {
  std::erase_if(pins_, [](const auto& pin) { return !IsAlive(pin.second->directory); });
  if (pins_.empty() && has_pins_.exchange(false)) {
    has_job_names_ = false;
    const std::lock_guard lock(mutex_);
    known_threads_.Clear();
  }
  std::vector<ReleaseNumber> releases;
  for (const auto& [id, pin] : pins_) releases.push_back(pin->release);
  return releases;
}

}  // namespace rowan
