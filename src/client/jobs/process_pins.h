// The process trees for which `current` is pinned. The root of each is a child subreaper, so every descendant keeps it
// as an ancestor, also after setsid or a double fork, and it has no child from before the job. A pin ends when its root
// exits. Pins are saved, because a job may outlive the mount and continue on its successor.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/lru_cache.h"
#include "base/status.h"
#include "client/state/state_file.h"
#include "runtime/file_descriptor.h"
#include "runtime/spin_mutex.h"

namespace rowan {

class ProcessPins {
 public:
  // `channel_key` names the cluster and the channel, without which a release number identifies nothing.
  ProcessPins(Runtime& runtime, RetainedMemory* memory, std::string channel_key);

  // Restores the saved pins of this channel whose roots are still running.
  Task<> Load();
  Task<Status> AddPin(pid_t root_id, ReleaseNumber release);
  // Names the job of the pin of `root_id`. Returns false if there is none. The name is not saved.
  bool SetJobName(pid_t root_id, std::string name);
  // That of the nearest pinned ancestor, or an empty string.
  std::string FindJobName(pid_t thread_id);
  // The release of the nearest pinned ancestor, or ReleaseNumber().
  ReleaseNumber FindPinnedRelease(pid_t thread_id);
  // The same for any thread. Empty if only FindPinnedRelease can tell.
  std::optional<ReleaseNumber> FindKnownRelease(pid_t thread_id);
  std::vector<ReleaseNumber> ListPinnedReleases();
  // Whether this process or its predecessor has had a pin. Any thread may call it.
  bool has_had_pins() const { return has_had_pins_; }

 private:
  // Each `directory` is /proc/PID, which keeps naming the same thread when its id is reused.
  struct Pin {
    FileDescriptor directory;
    ReleaseNumber release;
    std::string identity;
    std::string job_name;  // Only for the loop's thread.
  };

  // The cached result of SearchAncestors. It ends with its thread, or with the root of its pin.
  struct Binding {
    FileDescriptor directory;
    std::shared_ptr<const Pin> pin;  // Null for a thread outside every job.

    ReleaseNumber GetRelease() const { return pin ? pin->release : ReleaseNumber(); }
  };

  static std::shared_ptr<Pin> MakePin(pid_t root_id, ReleaseNumber release);
  std::shared_ptr<const Binding> FindKnownBinding(pid_t thread_id);
  // Null if an ancestor cannot be read.
  std::shared_ptr<const Binding> FindBinding(pid_t thread_id);
  // The nearest pin, null if there is none, and empty if an ancestor cannot be read.
  std::optional<std::shared_ptr<const Pin>> SearchAncestors(pid_t thread_id) const;
  Task<> SavePins();

  const std::string channel_key_;
  std::map<pid_t, std::shared_ptr<Pin>> pins_;
  std::atomic<bool> has_pins_ = false;
  std::atomic<bool> has_had_pins_ = false;
  bool has_job_names_ = false;
  SpinMutex mutex_;  // Guards `known_threads_`.
  LruCache<pid_t, std::shared_ptr<const Binding>> known_threads_;
  StateFile file_;
  TaskGroup tasks_;
};

}  // namespace rowan
