#include "meta/checks/object_auditor.h"

#include <algorithm>

#include "meta/checks/object_states.h"
#include "rpc/schema/node_check.h"

namespace rowan {
namespace {

constexpr Duration kAuditInterval = 30s;
constexpr size_t kSampleSize = 4096;
// An audit takes further samples until it has seen the whole shard: at least this many, and more while time remains.
constexpr size_t kMinSampleCount = 8;
constexpr Duration kMaxSamplingDuration = 600ms;
constexpr size_t kMaxSuspectCount = 4096;
constexpr Duration kStoreSilenceTimeout = 500ms;
// Lets the last copy of a recent write arrive.
constexpr Duration kConfirmationDelay = 500ms;

}  // namespace

ObjectAuditor::ObjectAuditor(NodeContext context, RaftGroup& group)
    : context_(context), shard_(context, group), check_(context.runtime, kAuditInterval, [this] { return Audit(); }) {}

Task<> ObjectAuditor::Refresh() { return check_.Refresh(kNodeCheckDuration); }

void ObjectAuditor::AddSuspects(const std::vector<ObjectUsage>& objects) {
  for (const ObjectUsage& usage : objects) {
    if (added_suspects_.size() < kMaxSuspectCount) added_suspects_[usage.object] = usage;
  }
}

void ObjectAuditor::FillReport(NodeReport& report) {
  if (!shard_.group().GetLeaderTerm()) return;
  if (const auto count = std::ranges::count_if(suspects_, std::not_fn(&Inspection::MayBeReadable)); count > 0) {
    report.AddProblem(Severity::kDataAtRisk, fmt::format("at least {} objects of shard {} are lost, and reading them "
                                                         "fails; run `rowan fsck` to list the affected files",
                                                         count, shard_.group().id()));
  }
  if (const auto count = std::ranges::count_if(suspects_, &Inspection::IsReadable); count > 0) {
    report.AddProblem(Severity::kDegraded, fmt::format("at least {} objects of shard {} are missing on a running "
                                                       "store; wait for their repair before you stop another store",
                                                       count, shard_.group().id()));
  }
}

Task<> ObjectAuditor::Audit() {
  if (!shard_.group().GetLeaderTerm()) {
    suspects_ = {};
    co_return;
  }
  // An outdated topology names the wrong stores.
  if (!context_.cluster.HasCatalogContact()) co_return;
  std::map<ObjectId, ObjectUsage> objects = std::exchange(added_suspects_, {});
  for (const Inspection& suspect : suspects_) objects[suspect.usage.object] = suspect.usage;
  for (const ObjectUsage& usage : co_await FindNextSuspects()) objects[usage.object] = usage;
  std::vector<Inspection> sample;
  sample.reserve(objects.size());
  for (const auto& [id, usage] : objects) sample.push_back({usage});
  if (!(co_await InspectSample(sample)).ok()) co_return;
  std::ranges::partition(sample, std::not_fn(&Inspection::IsReadable));
  suspects_.assign(sample.begin(), sample.begin() + std::min<ptrdiff_t>(std::ssize(sample), kMaxSuspectCount));
}

Task<std::vector<ObjectUsage>> ObjectAuditor::FindNextSuspects() {
  ObjectInspector inspector(context_.rpc_client, /*verifies_checksums=*/false, kStoreSilenceTimeout);
  const TimePoint deadline = context_.runtime.Now() + kMaxSamplingDuration;
  std::vector<ObjectUsage> suspects;
  std::optional<ObjectId> first_object;
  bool has_wrapped = false;
  for (size_t count = 0; !has_wrapped && suspects.size() < kMaxSuspectCount &&
                         (count < kMinSampleCount || context_.runtime.Now() < deadline);
       ++count) {
    const bool begins_volume = !cursor_.after;
    std::vector<Inspection> sample;
    for (const ObjectUsage& usage : co_await ListNextObjects()) {
      has_wrapped |= usage.object == first_object;
      if (!first_object) first_object = usage.object;
      sample.push_back({usage});
    }
    has_wrapped |= begins_volume && sample.size() < kSampleSize;
    co_await inspector.InspectObjects(context_.cluster.topology(), sample);
    for (const Inspection& inspection : sample) {
      if (inspection.IsSuspect()) suspects.push_back(inspection.usage);
    }
  }
  co_return suspects;
}

// Leaves the objects that were suspect twice, and are still referenced afterwards.
Task<Status> ObjectAuditor::InspectSample(std::vector<Inspection>& sample) {
  ObjectInspector inspector(context_.rpc_client, /*verifies_checksums=*/false, kStoreSilenceTimeout);
  for (const Duration delay : {Duration(), kConfirmationDelay}) {
    co_await context_.runtime.Sleep(delay);
    co_await inspector.InspectObjects(context_.cluster.topology(), sample);
    std::erase_if(sample, std::not_fn(&Inspection::IsSuspect));
    if (sample.empty()) co_return Status();
  }
  std::vector<ObjectId> objects;
  objects.reserve(sample.size());
  for (const Inspection& suspect : sample) objects.push_back(suspect.usage.object);
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ObjectState> states, co_await FindObjectStates(shard_, objects));
  std::vector<Inspection> referenced;
  for (size_t index = 0; index < sample.size(); ++index) {
    if (states[index] == ObjectState::kReferenced) referenced.push_back(sample[index]);
  }
  sample = std::move(referenced);
  co_return Status();
}

Task<std::vector<ObjectUsage>> ObjectAuditor::ListNextObjects() {
  std::vector<VolumeId> volumes = shard_.state().queries().ListVolumes();
  std::ranges::rotate(volumes, std::ranges::find(volumes, cursor_.volume));
  std::vector<ObjectUsage> objects;
  for (const VolumeId volume : volumes) {
    if (std::exchange(cursor_.volume, volume) != volume) cursor_.after.reset();
    while (true) {
      if (objects.size() >= kSampleSize) co_return objects;
      const Result<std::vector<ObjectUsage>> page =
          co_await shard_.RunQuery([&](ShardState& state) { return state.garbage().ListObjects(cursor_); });
      cursor_.after.reset();
      if (!page.ok() || page->empty()) break;
      objects.insert(objects.end(), page->begin(), page->end());
      cursor_.after = page->back().object;
    }
  }
  co_return objects;
}

}  // namespace rowan
