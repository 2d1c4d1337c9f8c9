#include "simulation/release_workload.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

namespace rowan {
namespace {

uint64_t GetFileSize(size_t file_index) { return uint64_t{3008} << (2 * file_index); }

}  // namespace

ReleaseWorkload::ReleaseWorkload(WorkloadContext& context) : context_(context) {
  SimulatedCluster& cluster = context.cluster();
  for (size_t index = 0; index < kVolumeCount; ++index) {
    volumes_.push_back(cluster.CreateVolume(fmt::format("assets-{}", index)));
    SimulatedHost& host = cluster.AddClientHost(fmt::format("editor-{}", index));
    SimulatedClient& editor = *editors_.emplace_back(std::make_unique<SimulatedClient>(cluster, host));
    EXPECT_THAT(cluster.Run(editor.OpenVolume(volumes_.back().name)), IsOk());
    for (size_t file = 0; file < kFileCount; ++file) {
      inodes_[index][file] = *cluster.Run(editor.CreateFile(std::to_string(file)));
    }
  }
  while (complete_revision_ < kFileCount) ROWAN_CHECK(cluster.simulator().RunUntilComplete(EditNextRevision()));
  EXPECT_THAT(cluster.Run(Publish()), IsOk());
}

Task<Status> ReleaseWorkload::WriteFile(size_t volume_index, uint64_t revision) {
  SimulatedClient& editor = *editors_[volume_index];
  const InodeId inode = inodes_[volume_index][revision % kFileCount];
  const uint64_t half_size = GetFileSize(revision % kFileCount) / 2;
  for (const uint64_t offset : {uint64_t{0}, half_size}) {
    ROWAN_CO_RETURN_IF_ERROR(co_await editor.WritePattern(inode, {offset, half_size}, revision));
    co_await editor.runtime().Sleep(context_.random().DrawDuration(100us, 100ms));
  }
  co_return (co_await editor.volume().Mutate(CloseFile{inode})).status();
}

Task<> ReleaseWorkload::EditNextRevision() {
  for (size_t index = 0; index < kVolumeCount; ++index) {
    SimulatedClient& editor = *editors_[index];
    while (!context_.CheckStatus(editor, "edit", co_await WriteFile(index, complete_revision_ + 1))) {
      co_await editor.runtime().Sleep(100ms);
    }
  }
  ++complete_revision_;
}

Task<> ReleaseWorkload::RunEditor() {
  while (!context_.is_stopping) {
    co_await EditNextRevision();
    co_await context_.cluster().runtime().Sleep(context_.random().DrawDuration(10ms, 2s));
  }
}

Task<Status> ReleaseWorkload::Publish(bool is_rollback) {
  SimulatedCluster& cluster = context_.cluster();
  const RequestId request_id = cluster.MakeRequestId();
  const ReleaseNumber min_number = known_number_ + 1;
  PublishedRelease release;
  if (is_rollback) {
    release.rollback_source = known_number_ - context_.random().DrawInteger(0, known_number_.value() > 1 ? 1 : 0);
    ROWAN_CO_RETURN_IF_ERROR(
        co_await cluster.CallCatalog(RollBackReleaseRequest{request_id, kChannel, release.rollback_source}));
  } else {
    release.min_revision = complete_revision_;
    ROWAN_CO_RETURN_IF_ERROR(co_await cluster.CallCatalog(
        PublishReleaseRequest{request_id, kChannel, {{volumes_[0].name}, {volumes_[1].name}}, 5s}));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const ReleaseNumber number, co_await cluster.WaitForPublish(request_id));
  EXPECT_GE(number.value(), min_number.value()) << "release numbers only increase";
  EXPECT_TRUE(published_.emplace(number, release).second) << "two publishes have the number " << number.value();
  known_number_ = std::max(known_number_, number);
  context_.CountEvent(*editors_[0], is_rollback ? "rollbacks" : "publishes");
  context_.change_acknowledged.NotifyAll();
  co_return {};
}

Task<> ReleaseWorkload::RunPublisher() {
  while (!context_.is_stopping) {
    // A publish may time out on the editor's open file, and the source of a rollback may be retired.
    std::ignore = co_await Publish(context_.random().DrawBoolean(0.2));
    co_await context_.cluster().runtime().Sleep(context_.random().DrawDuration(100ms, 5s));
  }
}

Task<> ReleaseWorkload::RunJob(SimulatedClient& client, Duration max_duration) {
  const ReleaseNumber min_number = known_number_;
  const Result<ReleaseNumber> number = co_await client.channel().ResolveCurrent();
  if (!context_.CheckStatus(client, "resolution", number.status())) co_return;
  if (*number < min_number) {
    context_.ReportViolation(client, fmt::format("resolved release {} after {} was current", *number, min_number));
  }
  known_number_ = std::max(known_number_, *number);

  const auto use = client.used_releases.insert(*number);
  const absl::Cleanup end_use = [&] { client.used_releases.erase(use); };
  const Result<Release> release = co_await client.channel().GetRelease(*number);
  if (release.code() == ErrorCode::kNotFound) {
    const Result<ReleaseNumber> next_number = co_await client.channel().ResolveCurrent();
    if (!next_number.ok() || *next_number > *number) co_return;
  }
  if (!context_.CheckStatus(client, "GetRelease", release.status())) co_return;
  const Result<Content> content = co_await ReadRelease(client, *release, max_duration);
  if (!context_.CheckStatus(client, fmt::format("read of release {}", *number), content.status())) co_return;
  CheckContent(client, *number, *content);
  context_.CountEvent(client, "release_reads");
}

Task<Result<ReleaseWorkload::Content>> ReleaseWorkload::ReadRelease(SimulatedClient& client, Release release,
                                                                    Duration max_duration) {
  Content content;
  for (size_t index = 0; index < kVolumeCount; ++index) {
    ViewReader reader(client.pool(), release.volumes.at(index).view);
    for (size_t file = 0; file < kFileCount; ++file) {
      ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes,
                                co_await reader.RunQuery(LookupQuery{kRootInode, std::to_string(file)}));
      ROWAN_CO_ASSIGN_OR_RETURN(content[index][file],
                                co_await ReadWriteId(reader, attributes.inode, {0, GetFileSize(file)}));
      if (!context_.is_stopping) co_await client.runtime().Sleep(max_duration / (kVolumeCount * kFileCount));
    }
  }
  co_return content;
}

void ReleaseWorkload::CheckContent(SimulatedClient& client, ReleaseNumber number, const Content& content) {
  const uint64_t lead = std::ranges::max(content[0]) - std::ranges::max(content[1]);
  const bool has_outdated_file = std::ranges::any_of(content, [](const auto& revisions) {
    return std::ranges::max(revisions) - std::ranges::min(revisions) != kFileCount - 1;
  });
  if (lead > 1 || has_outdated_file) {
    context_.ReportViolation(client, fmt::format("release {} is not a consistent cut: {}", number, content));
  }
  if (const Content& first = contents_.emplace(number, content).first->second; first != content) {
    context_.ReportViolation(client, fmt::format("release {} was {} and is now {}", number, first, content));
  }
}

Task<> ReleaseWorkload::Verify() {
  for (const auto& [number, release] : published_) {
    if (!contents_.contains(number)) continue;
    EXPECT_GE(std::ranges::max(contents_[number][1]), release.min_revision) << "release " << number.value();
    if (contents_.contains(release.rollback_source)) EXPECT_EQ(contents_[number], contents_[release.rollback_source]);
  }
  for (const auto& editor : editors_) EXPECT_THAT(co_await editor->volume().Close(), IsOk());
}

}  // namespace rowan
