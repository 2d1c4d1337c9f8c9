#include <sys/stat.h>

#include "simulation/workload.h"

namespace rowan {
namespace {

constexpr uint64_t kFrameBytes = 64;

// A file with one buffered write. Its marker is a symlink, which is created while the file is still open.
struct Frame {
  uint64_t break_count = 0;  // Of the cluster, before the file was created.
  uint64_t write_return_timestamp = UINT64_MAX;
  uint64_t marker_start_timestamp = 0;
  bool is_flushed = false;
  bool may_be_removed = false;
  // A cut lacked the write, although no lease was broken. That is right only if the write is lost.
  bool was_missed = false;
};

std::string MakeFrameName(size_t index) { return fmt::format("frame-{}", index); }
std::string MakeMarkerName(size_t index) { return fmt::format("marker-{}", index); }

class CutOrderWorkload final : public Workload {
 public:
  explicit CutOrderWorkload(WorkloadContext& context) : context_(context) {}

  Task<> SetUp(SimulatedClient& client) override {
    volume_ = client.volume().volume();
    directory_ =
        (co_await client.volume().Mutate(CreateInode{kRootInode, "frames", S_IFDIR | 0755}))->attributes->inode;
  }

  Task<> RunWrite(SimulatedClient& client) override {
    const size_t index = frames_.size();
    frames_[index] = {CountBreaks()};
    const Status status = co_await WriteFrame(client, index);
    if (context_.CheckStatus(client, "write of a frame", status)) context_.CountEvent(client, "frames");
  }

  Task<> RunRead(SimulatedClient& client) override {
    return context_.random().DrawBoolean() ? CheckPin(client) : CheckSnapshot(client);
  }

  Task<> Verify(SimulatedClient& client) override { return CheckPin(client); }

 private:
  uint64_t CountBreaks() { return context_.cluster().GetMetric("shard_write_lease_breaks_total"); }

  Task<Status> WriteFrame(SimulatedClient& client, size_t index) {
    VolumeClient& volume = client.volume();
    Frame& frame = frames_[index];
    const CreateInode creation{
        .directory = directory_, .name = MakeFrameName(index), .mode = S_IFREG | 0644, .is_open_for_writing = true};
    ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult created, co_await volume.Mutate(creation));
    const InodeId inode = created.attributes->inode;
    ROWAN_CO_RETURN_IF_ERROR(co_await volume.WriteBuffered({inode}, Buffer::Copy(std::string(kFrameBytes, 'x'))));
    frame.write_return_timestamp = context_.TakeTimestamp();
    frame.marker_start_timestamp = context_.TakeTimestamp();
    const CreateInode marker{.directory = directory_,
                             .name = MakeMarkerName(index),
                             .mode = S_IFLNK | 0777,
                             .symlink_target = creation.name};
    ROWAN_CO_RETURN_IF_ERROR(co_await volume.Mutate(marker));
    co_await client.runtime().Sleep(context_.random().DrawDuration(1ms, 200ms));
    ROWAN_CO_RETURN_IF_ERROR(co_await volume.Flush(inode));
    frame.is_flushed = true;
    CheckMissedWrite(client, index);
    ROWAN_CO_RETURN_IF_ERROR(co_await volume.Mutate(CloseFile{inode}));
    ROWAN_CO_RETURN_IF_ERROR(co_await volume.Mutate(RemoveEntry{directory_, marker.name}));
    frame.may_be_removed = true;
    co_return (co_await volume.Mutate(RemoveEntry{directory_, creation.name})).status();
  }

  Task<> CheckPin(SimulatedClient& client) {
    const SessionId session = client.volume().session();
    // Other clients then begin frames during the recall.
    context_.change_acknowledged.NotifyAll();
    const Result<MutationResult> pin = co_await client.volume().Mutate(CreatePin{});
    if (!context_.CheckStatus(client, "CreatePin", pin.status())) co_return;
    const Status status = co_await CheckCut(client, pin->version);
    if (status.code == ErrorCode::kStale) co_return co_await context_.CheckSessionHasExpired(client, session, "pin");
    context_.CheckStatus(client, "read of a pin", status);
    std::ignore = co_await client.volume().Mutate(DeletePin{pin->version});
  }

  Task<> CheckSnapshot(SimulatedClient& client) {
    SimulatedCluster& cluster = context_.cluster();
    const std::string name = fmt::format("cut-{}", ++snapshot_count_);
    context_.change_acknowledged.NotifyAll();
    const auto snapshot = co_await cluster.CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, name});
    if (!context_.CheckStatus(client, "CreateSnapshot", snapshot.status())) co_return;
    context_.CheckStatus(client, "read of a snapshot", co_await CheckCut(client, snapshot->version));
    std::ignore = co_await cluster.CallVolume(DeleteSnapshotRequest{volume_.group, volume_.id, name});
  }

  Task<Status> CheckCut(SimulatedClient& client, Version version) {
    ViewReader reader(client.pool(), {volume_.id, version});
    std::map<std::string, Attributes> files;
    ReadDirectoryQuery query{directory_};
    for (bool is_last = false; !is_last;) {
      ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page, co_await reader.RunQuery(query));
      for (const DirectoryEntry& entry : page.entries) {
        files[entry.name] = entry.attributes;
        query.after_cookie = entry.cookie;
      }
      is_last = page.is_last;
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const UnfinishedPage unfinished, co_await reader.RunQuery(ListUnfinishedQuery()));

    uint64_t change_timestamp = 0;  // When the newest marker in the cut began.
    for (const auto& [index, frame] : frames_) {
      if (files.contains(MakeMarkerName(index))) {
        change_timestamp = std::max(change_timestamp, frame.marker_start_timestamp);
      }
    }
    for (auto& [index, frame] : frames_) {
      if (frame.write_return_timestamp > change_timestamp) continue;
      const auto file = files.find(MakeFrameName(index));
      if (file == files.end() ? frame.may_be_removed : file->second.size == kFrameBytes) continue;
      if (file == files.end() ||
          std::ranges::count(unfinished.files, file->second.inode, &UnfinishedFile::inode) == 0) {
        context_.ReportViolation(
            client, fmt::format("version {} lacks the write to frame {}, and does not mark it", version, index));
      }
      frame.was_missed |= frame.break_count == CountBreaks();
      CheckMissedWrite(client, index);
    }
    context_.CountEvent(client, "checked_cuts");
    co_return Status();
  }

  void CheckMissedWrite(SimulatedClient& client, size_t index) {
    if (!frames_[index].was_missed || !frames_[index].is_flushed) return;
    context_.ReportViolation(
        client, fmt::format("a cut lacks the write to frame {}, but has a change that began after it returned", index));
  }

  WorkloadContext& context_;
  VolumeInfo volume_;
  InodeId directory_;
  std::map<size_t, Frame> frames_;
  uint64_t snapshot_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> MakeCutOrderWorkload(WorkloadContext& context) {
  return std::make_unique<CutOrderWorkload>(context);
}

}  // namespace rowan
