// One host's Disk: latency, capacity and injected errors on top of disk_contents.h. Directories are implied by paths.
#pragma once

#include <variant>

#include "runtime/disk.h"
#include "simulator/disk_contents.h"
#include "simulator/host_clock.h"

namespace rowan::simulator {

class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(Scheduler& scheduler, HostClock& clock) : scheduler_(scheduler), clock_(clock) {}

  Task<Result<std::unique_ptr<File>>> OpenFile(std::string path, OpenMode mode) override;
  Task<Status> Rename(std::string source_path, std::string target_path) override;
  Task<Status> Remove(std::string path) override;
  Task<Result<std::vector<std::string>>> ListDirectory(std::string path) override;
  Task<Result<DiskSpace>> GetSpace() override;
  Task<Result<std::unique_ptr<KeyValueStore>>> OpenKeyValueStore(std::string path,
                                                                 KeyValueStoreOptions options) override;

  void LosePower();
  void Wipe() { entries_.clear(); }
  void SaveImage() { image_ = CopyEntries(entries_); }
  void RestoreImage() { entries_ = CopyEntries(image_); }
  bool Corrupt(const std::string& path_prefix);
  void SetCapacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  void SetErrorProbability(double probability) { error_probability_ = probability; }
  void SetLatency(Duration max_latency) { max_latency_ = max_latency; }
  void SetStalled(bool is_stalled) { is_stalled_ = is_stalled; }

 private:
  class SimulatedFile;
  class SimulatedStore;
  using Contents = std::variant<FileContents, StoreContents>;
  // By path. An open handle shares the contents, and so outlives a removal.
  using Entries = std::map<std::string, std::shared_ptr<Contents>>;

  static Entries CopyEntries(const Entries& entries);
  static uint64_t GetUsedBytes(const Contents& contents);
  template <typename T>
  Result<std::shared_ptr<T>> OpenContents(const std::string& path, OpenMode mode);
  // Replaces the files of a KeyValueExport in `directory`, if there are any, by their records in `store`.
  Status ImportFiles(const std::string& directory, StoreContents& store);
  // Removes and returns the entry at `path` and those below it.
  Entries ExtractTree(const std::string& path);

  Task<> WaitForDevice();
  Status DrawError();
  uint64_t GetAvailableBytes() const;
  Status CheckSpace(uint64_t byte_count) const;

  Scheduler& scheduler_;
  HostClock& clock_;
  Entries entries_;
  Entries image_;
  uint64_t capacity_bytes_ = 1024 * kGiB;
  double error_probability_ = 0;
  Duration max_latency_ = 500us;
  bool is_stalled_ = false;
};

}  // namespace rowan::simulator
