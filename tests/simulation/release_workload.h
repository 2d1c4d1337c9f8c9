// An editor, publishers and readers of one channel of two volumes.
//
// The editor writes revision N to file N % kFileCount of the first volume and then of the second, each in two halves.
// So a release that is one consistent cut has no half-written file, and its second volume is at most one revision
// behind.
#pragma once

#include "simulation/workload.h"

namespace rowan {

class ReleaseWorkload {
 public:
  static constexpr char kChannel[] = "assets";

  // Creates the volumes and publishes the first release.
  explicit ReleaseWorkload(WorkloadContext& context);

  // Both run until the context is stopping.
  Task<> RunEditor();
  Task<> RunPublisher();
  Task<> EditNextRevision();
  Task<Status> Publish(bool is_rollback = false);

  // Resolves `current`, and reads all of that release over at most `max_duration`.
  Task<> RunJob(SimulatedClient& client, Duration max_duration);
  // Compares what the jobs have read with what was published, and closes the editor's sessions.
  Task<> Verify();

  const std::vector<VolumeInfo>& volumes() const { return volumes_; }

 private:
  static constexpr size_t kVolumeCount = 2;
  static constexpr size_t kFileCount = 3;
  // The revision of each file, by volume.
  using Content = std::array<std::array<uint64_t, kFileCount>, kVolumeCount>;

  struct PublishedRelease {
    uint64_t min_revision = 0;  // Complete before the publish began.
    ReleaseNumber rollback_source;
  };

  Task<Status> WriteFile(size_t volume_index, uint64_t revision);
  Task<Result<Content>> ReadRelease(SimulatedClient& client, Release release, Duration max_duration);
  void CheckContent(SimulatedClient& client, ReleaseNumber number, const Content& content);

  WorkloadContext& context_;
  std::vector<VolumeInfo> volumes_;
  std::vector<std::unique_ptr<SimulatedClient>> editors_;
  std::array<std::array<InodeId, kFileCount>, kVolumeCount> inodes_;
  uint64_t complete_revision_ = 0;
  // The highest number that a publish or a resolution has returned.
  ReleaseNumber known_number_;
  std::map<ReleaseNumber, PublishedRelease> published_;
  std::map<ReleaseNumber, Content> contents_;
};

}  // namespace rowan
