#include "bench/render_wave.h"

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <latch>
#include <mutex>
#include <thread>

#include "bench/asset_reader.h"
#include "bench/pinned_job.h"
#include "bench/shot_directory.h"
#include "runtime/descriptor_limit.h"

namespace rowan {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kTilesPerTexture = 8;
constexpr double kZipfExponent = 0.99;
// Of a task's small files and textures, this fraction are those of the first shot.
constexpr double kSharedReadFraction = 0.1;
constexpr Duration kLiveCacheInterval = 100ms;
// Keeps a dead mount, whose calls fail at once, from being polled in a busy loop.
constexpr Duration kFailureDelay = 10ms;
constexpr uint32_t kMaxConcurrentTaskCount = 4096;
constexpr uint64_t kMinFrameBytes = kKiB;
constexpr uint64_t kMinWriteBytes = 8;

// Runs one job at a time. A new thread per job would cost 3% of a task's CPU time, in page faults and TLB flushes.
class JobThread {
 public:
  // Waits until the previous job has ended. The destructor does too.
  void StartJob(std::function<void()> job) {
    std::unique_lock lock(mutex_);
    job_changed_.wait(lock, [this] { return !job_; });
    job_ = std::move(job);
    job_changed_.notify_all();
  }

 private:
  void RunJobs(const std::stop_token& stop) {
    for (std::unique_lock lock(mutex_); job_changed_.wait(lock, stop, [this] { return job_ != nullptr; });) {
      std::exchange(job_, nullptr)();
      job_changed_.notify_all();
    }
  }

  std::mutex mutex_;  // Held during a job.
  std::condition_variable_any job_changed_;
  std::function<void()> job_;
  std::jthread thread_{std::bind_front(&JobThread::RunJobs, this)};
};

class RenderWave {
 public:
  RenderWave(const RenderOptions& options, const AssetManifest& manifest, ShotDirectory& shots)
      : options_(options),
        shots_(shots),
        small_files_(CountAssetsPerShot(manifest.small_file_count), kZipfExponent),
        textures_(CountAssetsPerShot(manifest.texture_count), kZipfExponent),
        distinct_bytes_(options.asset_directories.size()),
        start_barrier_(options.concurrent_task_count) {}

  RenderReport Run(CpuMeter& cpu_meter) {
    cpu_meter.Restart();
    start_time_ = Clock::now();
    deadline_ = start_time_ + options_.duration;
    {
      const std::jthread cache_writer([this](const std::stop_token& stop) { RunLiveCacheWriter(stop); });
      {
        std::vector<std::jthread> workers;
        for (size_t index = 0; index < options_.concurrent_task_count; ++index) {
          workers.emplace_back([this, index] { RunWorker(index); });
        }
      }
      report_.elapsed_time = Clock::now() - start_time_;
      report_.cpu_usage = cpu_meter.GetUsage();
    }
    for (size_t index = 0; index < shots_.host_count(); ++index) failures_.Record(shots_.CheckLog(index));
    failures_.Record(shots_.Remove());
    for (const DistinctBytes& bytes : distinct_bytes_) report_.distinct_asset_bytes += bytes.GetByteCount();
    report_.failures = failures_.GetFailures();
    return report_;
  }

 private:
  void RunLiveCacheWriter(const std::stop_token& stop) {
    if (options_.part_index != 0) return;
    CallProfile profile;
    for (auto time = Clock::now(); !stop.stop_requested(); time = std::max(time + kLiveCacheInterval, Clock::now())) {
      std::this_thread::sleep_until(time);
      const PhaseTimer timer(profile, "replace_live_cache");
      failures_.Record(shots_.ReplaceLiveCache());
    }
    RecordProfile(profile);
  }

  void RunWorker(size_t worker_index) {
    RandomGenerator random(CreateRandomSeed());
    CallProfile profile;
    CallProfile compositor_profile;
    auto compositor = std::make_unique<JobThread>();
    const bool is_prepared = options_.exec_command.empty() || failures_.Record(PinnedJob::PrepareThread());
    start_barrier_.arrive_and_wait();
    for (bool is_cold = true; is_prepared && (is_cold || Clock::now() < deadline_); is_cold = false) {
      const uint64_t frame_number = next_frame_number_++;
      if (frame_number >= options_.max_task_count) break;
      const Result<uint32_t> asset_version = RunTask(worker_index, frame_number, is_cold, random, profile);
      if (!failures_.Record(asset_version.status())) {
        std::this_thread::sleep_for(kFailureDelay);
        continue;
      }
      // One frame per thread at most waits for the compositor, which bounds the disk space.
      const PhaseTimer timer(profile, "wait_for_compositor");
      compositor->StartJob(std::bind_front(&RenderWave::CompositeFrame, this, worker_index, frame_number,
                                           *asset_version, std::ref(compositor_profile)));
    }
    compositor.reset();
    RecordProfile(profile);
    RecordProfile(compositor_profile);
  }

  // Returns the asset version.
  Result<uint32_t> RunTask(size_t worker_index, uint64_t frame_number, bool is_cold, RandomGenerator& random,
                           CallProfile& profile) {
    const Clock::time_point start_time = Clock::now();
    const uint64_t min_version = release_floor_.Get();
    ROWAN_ASSIGN_OR_RETURN(std::unique_ptr<PinnedJob> job, StartJob(worker_index, profile));
    ROWAN_ASSIGN_OR_RETURN(const uint32_t asset_version,
                           ReadAssets(worker_index, frame_number, job.get(), min_version,
                                      is_cold ? std::optional(start_time) : std::nullopt, random, profile));
    std::optional<PhaseTimer> timer(std::in_place, profile, "live_cache");
    const Status cache_status = shots_.CheckLiveCache(worker_index);

    // A task with a stale input still writes its frame, as it would on a farm.
    timer.emplace(profile, "frame");
    ROWAN_RETURN_IF_ERROR(shots_.WriteFrame(worker_index, frame_number));
    timer.emplace(profile, "log");
    for (uint32_t index = 0; index < options_.log_line_count; ++index) {
      ROWAN_RETURN_IF_ERROR(shots_.AppendToLog(worker_index, frame_number, index));
    }
    if (job) {
      timer.emplace(profile, "unpin");
      job.reset();
    }
    timer.reset();
    RecordLatency(report_.task_latencies, start_time);
    RecordLatency(is_cold ? report_.cold_task_latencies : report_.warm_task_latencies, start_time);
    if (cache_status.ok()) return asset_version;
    failures_.Record(shots_.ConsumeFrame(worker_index, frame_number));
    return cache_status;
  }

  // Returns null if tasks do not run under `release exec`.
  Result<std::unique_ptr<PinnedJob>> StartJob(size_t worker_index, CallProfile& profile) const {
    if (options_.exec_command.empty()) return std::unique_ptr<PinnedJob>();
    const PhaseTimer timer(profile, "pin");
    return PinnedJob::Start(options_.exec_command,
                            options_.asset_directories[worker_index % options_.asset_directories.size()]);
  }

  // Returns the asset version. `cold_start_time` is that of a thread's first task.
  Result<uint32_t> ReadAssets(size_t worker_index, uint64_t frame_number, const PinnedJob* job, uint64_t min_version,
                              std::optional<Clock::time_point> cold_start_time, RandomGenerator& random,
                              CallProfile& profile) {
    const size_t host_count = options_.asset_directories.size();
    const size_t host_index = worker_index % host_count;
    const size_t shot_index = (options_.part_index * host_count + host_index) % options_.shot_count;
    const auto get_asset_index = [&](size_t owner_index, uint64_t rank, uint32_t asset_count) -> uint32_t {
      return (owner_index * CountAssetsPerShot(asset_count) + rank % CountAssetsPerShot(asset_count)) % asset_count;
    };
    const auto draw_asset_index = [&](const ZipfDistribution& distribution, uint32_t asset_count) {
      const size_t owner_index = DrawFraction(random) < kSharedReadFraction ? 0 : shot_index;
      return get_asset_index(owner_index, distribution.DrawRank(random), asset_count);
    };

    std::optional<PhaseTimer> timer(std::in_place, profile, "small_files");
    const Pinning pinning = options_.opens_through_current ? Pinning::kNone : Pinning::kResolvedOnce;
    ROWAN_ASSIGN_OR_RETURN(
        const AssetReader assets,
        AssetReader::Open(job ? job->asset_directory() : options_.asset_directories[host_index],
                          job ? Pinning::kByJob : pinning, min_version, release_floor_, distinct_bytes_[host_index]));
    const AssetManifest& manifest = assets.manifest();
    for (size_t index = 0; index < options_.small_file_count; ++index) {
      ROWAN_RETURN_IF_ERROR(assets.LoadSmallFile(draw_asset_index(small_files_, manifest.small_file_count)));
    }
    timer.emplace(profile, "texture_headers");
    std::vector<VersionedFileReader> textures(options_.texture_count);
    for (VersionedFileReader& texture : textures) {
      ROWAN_ASSIGN_OR_RETURN(texture, assets.OpenTexture(draw_asset_index(textures_, manifest.texture_count)));
    }
    if (cold_start_time) RecordLatency(report_.cold_starts, *cold_start_time);

    timer.emplace(profile, "textures");
    for (; !textures.empty(); textures.pop_back()) {
      ROWAN_RETURN_IF_ERROR(assets.SampleTexture(textures.back(), kTilesPerTexture, random));
    }
    timer.emplace(profile, "geometry");
    ROWAN_RETURN_IF_ERROR(assets.StreamGeometry(
        get_asset_index(shot_index, options_.part_index + frame_number, manifest.geometry_count)));
    return manifest.version;
  }

  uint32_t CountAssetsPerShot(uint32_t asset_count) const { return std::max(asset_count / options_.shot_count, 1U); }

  void CompositeFrame(size_t worker_index, uint64_t frame_number, uint32_t asset_version, CallProfile& profile) {
    const PhaseTimer timer(profile, "composite");
    if (!failures_.Record(shots_.ConsumeFrame(worker_index, frame_number))) return;
    const std::lock_guard lock(report_mutex_);
    ++report_.task_counts[asset_version];
    report_.verification_times.Record(Clock::now() - start_time_);
  }

  void RecordProfile(const CallProfile& profile) {
    const std::lock_guard lock(report_mutex_);
    MergeProfile(profile, report_.profile);
    for (const auto& [name, phase] : profile) report_.cold_phase_ends[name].Record(phase.first_end_time - start_time_);
  }

  void RecordLatency(LatencyHistogram& histogram, Clock::time_point start_time) {
    const std::lock_guard lock(report_mutex_);
    histogram.Record(Clock::now() - start_time);
  }

  const RenderOptions& options_;
  ShotDirectory& shots_;
  const ZipfDistribution small_files_;
  const ZipfDistribution textures_;
  std::vector<DistinctBytes> distinct_bytes_;  // By host.
  std::latch start_barrier_;
  Clock::time_point start_time_;
  Clock::time_point deadline_;
  std::atomic<uint64_t> next_frame_number_ = 0;
  VersionFloor release_floor_;
  FailureCounter failures_;
  std::mutex report_mutex_;
  RenderReport report_;
};

Status ValidateOptions(const RenderOptions& options) {
  if (options.asset_directories.empty() || options.shot_directories.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "expected at least one --assets and one --shots directory");
  }
  if (options.concurrent_task_count < 1 || options.concurrent_task_count > kMaxConcurrentTaskCount) {
    return MakeError(ErrorCode::kInvalidArgument, "--tasks {} is not between 1 and {}", options.concurrent_task_count,
                     kMaxConcurrentTaskCount);
  }
  if (options.shot_count == 0) return MakeError(ErrorCode::kInvalidArgument, "--shot-count 0 is below 1");
  if (options.frame_bytes < kMinFrameBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "--frame-size {} is below {}", options.frame_bytes, kMinFrameBytes);
  }
  if (const uint64_t size = std::ranges::min(options.write_sizes); size < kMinWriteBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "--write-size {} is below {}", size, kMinWriteBytes);
  }
  const size_t compositor_count = options.compositor_directories.size();
  if (compositor_count != 0 && compositor_count != options.shot_directories.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "got {} --compositor directories for {} --shots directories",
                     compositor_count, options.shot_directories.size());
  }
  if (options.part_index != 0 && !(options.wave_id && options.start_time)) {
    return MakeError(ErrorCode::kInvalidArgument, "--part {} needs --wave and --start-at", options.part_index);
  }
  return {};
}

Status WaitForStartTime(WallTime start_time) {
  const Duration delay = start_time - std::chrono::system_clock::now().time_since_epoch();
  if (delay < 0s) {
    return MakeError(ErrorCode::kInvalidArgument, "--start-at passed {:.1f} s before the wave was ready",
                     -ConvertToSeconds(delay));
  }
  std::this_thread::sleep_for(delay);
  return {};
}

}  // namespace

uint64_t RenderReport::CountVerifiedTasks() const {
  uint64_t total_count = 0;
  for (const auto& [version, count] : task_counts) total_count += count;
  return total_count;
}

Result<RenderReport> RunRenderWave(const RenderOptions& options) {
  ROWAN_RETURN_IF_ERROR(ValidateOptions(options));
  ROWAN_ASSIGN_OR_RETURN(CpuMeter cpu_meter, CpuMeter::Create(options.cluster_directory));
  RaiseDescriptorLimit();  // Each task keeps its textures open.
  Result<AssetManifest> manifest;
  for (const std::string& directory : options.asset_directories) {
    manifest = ReadAssetManifest(directory);
    if (!manifest.ok()) return MakeError(manifest.code(), "{}; `rowan bench assets` writes it", manifest.status());
  }
  ShotDirectory shots(options);
  Status status = shots.Create();
  if (status.ok() && options.start_time) status = WaitForStartTime(*options.start_time);
  if (status.ok() && options.part_index != 0 && shots.CheckLiveCache(0).code == ErrorCode::kNotFound) {
    status = MakeError(ErrorCode::kNotFound, "part 0 of wave {} was not ready at --start-at", *options.wave_id);
  }
  if (!status.ok()) {
    std::ignore = shots.Remove();
    return status;
  }
  return RenderWave(options, *manifest, shots).Run(cpu_meter);
}

}  // namespace rowan
