#include "fuse/immutable/release_file_system.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <cerrno>
#include <set>

#include "client/jobs/job_tag.h"
#include "client/jobs/mount_table.h"
#include "client/jobs/pin_ioctls.h"
#include "fuse/immutable/virtual_directory.h"

namespace rowan {
namespace {

constexpr size_t kMaxDeferredReleaseCount = 16;
constexpr const char* kCurrentName = "current";
constexpr const char* kReleaseListName = "releases";
constexpr uint64_t kFirstCookie = DirectoryReply::kParentOffset + 1;
// Covers the rest of a path walk that has just resolved `current`.
constexpr Duration kLookupHoldTime = 2s;
// An invalidation costs the users of a release their idle cached files, so it is repeated ever more rarely.
constexpr Duration kMinInvalidationInterval = 1s;
constexpr Duration kMaxInvalidationInterval = 30s;
// While a LOOKUP of `current` waits, the kernel queues all other walks through that name, even those of pinned jobs.
constexpr Duration kMaxLookupWaitTime = 250ms;
// Gives the kernel time to send its FORGET.
constexpr Duration kForgetDelay = 100ms;

std::string FormatLinkTarget(ReleaseNumber number) { return fmt::format("{}/{}", kReleaseListName, number); }

}  // namespace

ReleaseFileSystem::ReleaseFileSystem(DeviceConnection& connection, ReleaseClient& client, ServerPool& sites,
                                     ReleaseContent& content, const std::string& channel_key)
    : ImmutableFileSystem(connection),
      device_(connection),
      client_(client),
      sites_(sites),
      content_(content),
      mount_time_(runtime().GetWallTime()),
      pins_(runtime(), &connection.retained_memory(), channel_key),
      job_tag_(ComputeJobTag(connection.options().mount_point)),
      open_releases_(connection.runtime(), connection.options().mount_point) {
  directories().SetSites(sites);
  EnableFileHandles(channel_key);
}

// Pinned jobs outlive the mount, and continue on its successor.
ReleaseFileSystem::~ReleaseFileSystem() {
  client_.SetChannelObserver(nullptr);
  client_.SetIdleReleaseLister(nullptr);
  client_.SetUsedReleaseLister([pinned_releases = pins_.ListPinnedReleases()](const auto&) { return pinned_releases; });
}

Task<> ReleaseFileSystem::RestoreState() {
  InheritNodes([this](View view) { return std::make_shared<ViewReader>(sites_, view); });
  if (const Node* root = FindNode(FUSE_ROOT_ID)) mount_time_ = root->attributes.change_time;
  SetRoot(MakeVirtualRootAttributes(mount_time_), MakeKey(NodeKind::kRoot), nullptr);
  for (RetainedRecord& record : connection().retained_memory().TakeInheritedRecords(RecordKind::kRelease)) {
    const auto release = record.Load<Release>();
    releases_[release.number] = {release, std::move(record), runtime().Now()};
  }
  UpdateTreeRanks();
  co_await pins_.Load();
  for (const ReleaseNumber number : pins_.ListPinnedReleases()) releases_.try_emplace(number);
  client_.SetUsedReleaseLister([this](const auto& retiring_releases) { return ListUsedReleases(retiring_releases); });
  client_.SetIdleReleaseLister(std::bind_front(&ReleaseFileSystem::SelectIdleReleases, this));
  client_.SetChannelObserver(std::bind_front(&ReleaseFileSystem::UpdateDirectoryTimes, this));
}

void ReleaseFileSystem::UpdateDirectoryTimes(ReleaseNumber current, const std::vector<ReleaseNumber>& releases) {
  is_resolution_stalled_ = false;
  listed_releases_ = releases;
  std::erase_if(handle_trees_, [&](const auto& entry) { return std::ranges::count(releases, entry.first) == 0; });
  release_listing_.clear();
  for (const ReleaseNumber number : releases) release_listing_ += FormatLinkTarget(number);
  const fuse_ino_t release_list = GetNodeId(MakeKey(NodeKind::kReleaseList));
  if (UpdateListing(release_list, release_listing_)) connection().InvalidateAttributes(release_list);
  if (UpdateListing(FUSE_ROOT_ID, FormatLinkTarget(current))) connection().InvalidateAttributes(FUSE_ROOT_ID);
}

fuse_lowlevel_ops ReleaseFileSystem::GetOperations() const {
  fuse_lowlevel_ops operations = ImmutableFileSystem::GetOperations();
  operations.ioctl = [](fuse_req_t request, fuse_ino_t node, unsigned command, void* /*argument*/,
                        fuse_file_info* /*file*/, unsigned /*flags*/, const void* input, size_t input_size,
                        size_t /*output_size*/) {
    StartHandler(FuseConnection::FromRequest(request).file_system(), &ReleaseFileSystem::AnswerIoctl,
                 RequestKind::kQuery, request, node, command,
                 input_size > 0 ? std::string(static_cast<const char*>(input), input_size) : std::string());
  };
  return operations;
}

ReleaseFileSystem::NodeKey ReleaseFileSystem::MakeKey(NodeKind kind, ReleaseNumber release) {
  return {0, static_cast<uint64_t>(kind), release.value()};
}

auto ReleaseFileSystem::DescribeNode(fuse_ino_t id) const -> std::optional<std::pair<NodeKind, ReleaseNumber>> {
  const Node* node = FindNode(id);
  if (node == nullptr || node->key[0] != 0) return std::nullopt;
  return std::pair(static_cast<NodeKind>(node->key[1]), ReleaseNumber(node->key[2]));
}

Task<Status> ReleaseFileSystem::Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) {
  const auto description = DescribeNode(directory);
  if (!description) co_return co_await ImmutableFileSystem::Lookup(request, directory, std::move(name));
  const auto [kind, number] = *description;
  if (kind == NodeKind::kReleaseList) co_return co_await LookUpRelease(request, directory, std::move(name));
  if (kind == NodeKind::kRelease) co_return co_await LookUpVolume(request, directory, number, std::move(name));
  if (name == kCurrentName) co_return co_await LookUpCurrent(request);
  if (name != kReleaseListName) co_return ReplyAbsent(request);
  co_return ReplyEntry(request,
                       AddLookup(directory, MakeKey(NodeKind::kReleaseList), MakeReleaseListAttributes(), nullptr));
}

Attributes ReleaseFileSystem::MakeReleaseListAttributes() const {
  Attributes attributes = MakeVirtualDirectoryAttributes(mount_time_);
  RecordListing(attributes, release_listing_, runtime().GetWallTime());
  return attributes;
}

Attributes ReleaseFileSystem::MakeLinkAttributes(ReleaseNumber number) const {
  return MakeVirtualAttributes(S_IFLNK | ACCESSPERMS, mount_time_, FormatLinkTarget(number).size());
}

Task<Status> ReleaseFileSystem::LookUpCurrent(fuse_req_t request) {
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  ReleaseNumber number = pins_.FindPinnedRelease(thread_id);
  if (!number) {
    // The rest of a job that has lost its pin must not continue on another release.
    if (HasJobTag(thread_id, job_tag_, pins_.has_had_pins())) co_return MakeError(ErrorCode::kStale);
    Result<ReleaseNumber> current = MakeError(ErrorCode::kOutcomeUnknown);
    if (!is_resolution_stalled_) {
      current = co_await RunWithTimeout(runtime(), kMaxLookupWaitTime, client_.ResolveCurrent());
    }
    if (current.code() == ErrorCode::kOutcomeUnknown) {
      is_resolution_stalled_ = true;
      // The NFS server and its clients keep a link's target, and take its size for exact.
      if (!connection().IsFromNfsServer(request)) co_return ReplyWithDeferredLink(request);
      current = co_await ResolveDeferredLink();
    }
    ROWAN_CO_ASSIGN_OR_RETURN(number, current);
  }
  releases_[number].last_lookup_time = runtime().Now();
  const Attributes attributes = MakeLinkAttributes(number);
  fuse_entry_param entry = AddLookup(FUSE_ROOT_ID, MakeKey(NodeKind::kCurrentLink, number), attributes, nullptr);
  entry.entry_timeout = 0;
  current_links_.AddLink(number, entry);
  co_return ReplyEntry(request, entry);
}

// The kernel has no such node, so it has no cached target. It may cut the target at the size, which is an upper bound.
Status ReleaseFileSystem::ReplyWithDeferredLink(fuse_req_t request) {
  ReleaseNumber index;
  while (FindNode(GetNodeId(MakeKey(NodeKind::kDeferredLink, index))) != nullptr) ++index;
  const Attributes attributes = MakeLinkAttributes(ReleaseNumber(UINT64_MAX));
  fuse_entry_param entry = AddLookup(FUSE_ROOT_ID, MakeKey(NodeKind::kDeferredLink, index), attributes, nullptr);
  entry.entry_timeout = entry.attr_timeout = 0;
  entry.generation = runtime().GetRandom();  // No file handle names two links, whose targets may differ.
  return ReplyEntry(request, entry);
}

Task<Result<ReleaseNumber>> ReleaseFileSystem::ResolveDeferredLink() {
  ROWAN_CO_ASSIGN_OR_RETURN(const ReleaseNumber number, co_await client_.ResolveCurrent());
  releases_[number].last_lookup_time = runtime().Now();
  deferred_releases_.insert(number);
  if (deferred_releases_.size() > kMaxDeferredReleaseCount) deferred_releases_.erase(deferred_releases_.begin());
  is_resolution_stalled_ = false;
  co_return number;
}

// An lstat of `current` fails whenever a walk through it would.
Task<Status> ReleaseFileSystem::GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  if (const auto description = DescribeNode(node); description && description->first == NodeKind::kDeferredLink) {
    ROWAN_CO_RETURN_IF_ERROR(co_await ResolveDeferredLink());
  }
  co_return co_await ImmutableFileSystem::GetAttributes(request, node, file);
}

// It need not set `last_lookup_time`: only LookUpCurrent extends FindLeasedCurrent, by less than kLookupHoldTime.
std::optional<fuse_entry_out> ReleaseFileSystem::TryLookUpConcurrently(fuse_ino_t directory, std::string_view name,
                                                                       pid_t thread_id) {
  if (directory != FUSE_ROOT_ID || name != kCurrentName) return std::nullopt;
  const std::optional<ReleaseNumber> pinned_release = pins_.FindKnownRelease(thread_id);
  if (!pinned_release || (!*pinned_release && HasJobTag(thread_id, job_tag_, pins_.has_had_pins()))) {
    return std::nullopt;
  }
  return current_links_.LookUpLink(*pinned_release ? *pinned_release : client_.FindLeasedCurrent());
}

void ReleaseFileSystem::Forget(fuse_ino_t node, int64_t lookup_count) {
  if (const auto description = DescribeNode(node); description && description->first == NodeKind::kCurrentLink) {
    lookup_count -= static_cast<int64_t>(current_links_.RemoveLink(description->second));
  }
  ImmutableFileSystem::Forget(node, lookup_count);
}

// An absent release may appear later, so the kernel must not cache that answer.
Task<Status> ReleaseFileSystem::LookUpRelease(fuse_req_t request, fuse_ino_t directory, std::string name) {
  uint64_t value = 0;
  if (!absl::SimpleAtoi(name, &value) || value == 0 || name != std::to_string(value)) co_return ReplyAbsent(request);
  const ReleaseNumber number(value);
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const ReleaseNumber pinned_release = IsKnownToKernel(number) ? ReleaseNumber() : pins_.FindPinnedRelease(thread_id);
  const bool is_pinned = pinned_release == number;
  const Result<Attributes> attributes = co_await LoadRelease(number, is_pinned);
  if (attributes.code() == ErrorCode::kNotFound) {
    // Neither a job whose release ended during a remount or after the loss of its pin, nor a path walk whose release
    // ended after it had resolved `current`, may take its files for absent. After ESTALE the kernel repeats the walk.
    const bool was_current =
        FindNode(GetNodeId(MakeKey(NodeKind::kCurrentLink, number))) != nullptr || deferred_releases_.contains(number);
    if (is_pinned || was_current || (!pinned_release && HasJobTag(thread_id, job_tag_, pins_.has_had_pins()))) {
      co_return MakeError(ErrorCode::kStale);
    }
  }
  ROWAN_CO_RETURN_IF_ERROR(attributes);
  co_return ReplyEntry(request, AddLookup(directory, MakeKey(NodeKind::kRelease, number), *attributes, nullptr));
}

Task<Result<Attributes>> ReleaseFileSystem::LoadRelease(ReleaseNumber number, bool is_pinned) {
  if (!IsKnownToKernel(number)) {
    ROWAN_CO_ASSIGN_OR_RETURN(Release release, co_await client_.GetRelease(number, /*is_in_use=*/is_pinned));
    ReleaseUse& use = releases_[number];
    if (!use.release) use.record = {&connection().retained_memory(), RecordKind::kRelease};
    use.record.Store(release);
    use.release = std::move(release);
    use.last_lookup_time = runtime().Now();
    UpdateTreeRanks();
  }
  co_return MakeVirtualDirectoryAttributes(releases_.at(number).release->creation_time);
}

Task<Status> ReleaseFileSystem::LookUpVolume(fuse_req_t request, fuse_ino_t directory, ReleaseNumber number,
                                             std::string name) {
  const auto& volumes = releases_.at(number).release->volumes;
  const auto volume = std::ranges::find(volumes, name, &ReleasedVolume::name);
  if (volume == volumes.end()) co_return ReplyAbsent(request);
  const auto reader = std::make_shared<ViewReader>(sites_, volume->view);
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await GetRootAttributes(reader));
  const NodeKey key = MakeDirectoryKey(reader->view().volume, kRootInode, number);
  co_return ReplyEntry(request, AddLookup(directory, key, attributes, reader, name));
}

Task<Status> ReleaseFileSystem::ListDirectory(fuse_ino_t directory, DirectoryReply reply) {
  const auto description = DescribeNode(directory);
  if (!description) co_return co_await ImmutableFileSystem::ListDirectory(directory, std::move(reply));
  const auto [kind, number] = *description;
  if (kind == NodeKind::kReleaseList) co_return co_await ListReleases(directory, std::move(reply));
  uint64_t cookie = kFirstCookie;
  if (kind == NodeKind::kRoot) {
    reply.AddSortedEntry(kCurrentName, GetInodeNumber(MakeKey(NodeKind::kCurrentLink)), S_IFLNK, cookie);
    reply.AddSortedEntry(kReleaseListName, GetInodeNumber(MakeKey(NodeKind::kReleaseList)), S_IFDIR, cookie + 1);
  } else {
    for (const ReleasedVolume& volume : releases_.at(number).release->volumes) {
      const NodeKey key = MakeDirectoryKey(volume.view.volume, kRootInode, number);
      // A release does not say which of its volumes are block volumes, so the type is DT_UNKNOWN.
      reply.AddSortedEntry(volume.name, GetInodeNumber(key), /*mode=*/0, cookie++);
    }
  }
  co_return reply.Send();
}

Task<Status> ReleaseFileSystem::ListReleases(fuse_ino_t directory, DirectoryReply reply) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ReleaseNumber> listed_numbers, co_await client_.ListReleases());
  // The client knows which retiring releases this host uses only as of its last report, but a path resolves for as long
  // as the kernel has its entry.
  std::set<ReleaseNumber> numbers(listed_numbers.begin(), listed_numbers.end());
  for (const auto& [number, use] : releases_) {
    if (IsKnownToKernel(number)) numbers.insert(number);
  }
  for (const ReleaseNumber number : numbers) {
    const uint64_t inode_number = GetInodeNumber(MakeKey(NodeKind::kRelease, number));
    reply.AddSortedEntry(std::to_string(number.value()), inode_number, S_IFDIR, kFirstCookie + number.value());
  }
  // The kernel caches every listing of this mount, and starts to use one at the empty reply that ends it. This is the
  // one directory that changes, so its cached pages are dropped first.
  if (reply.empty()) co_await connection().InvalidateContent(directory, {});
  co_return reply.Send();
}

std::string ReleaseFileSystem::FormatPath(fuse_ino_t node) const {
  const Node* entry = FindNode(node);
  std::string path;
  for (; entry != nullptr && !entry->name.empty(); entry = FindNode(entry->parent)) {
    path.insert(0, path.empty() ? entry->name : entry->name + "/");
    if (DescribeNode(entry->parent)) return path;
  }
  return "";
}

Task<Status> ReleaseFileSystem::Read(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset,
                                     fuse_file_info file) {
  if (const std::string job = job_tracer_ ? pins_.FindJobName(fuse_req_ctx(request)->pid) : ""; !job.empty()) {
    const std::string path = FormatPath(node);
    if (!path.empty()) job_tracer_->RecordRead(job, path, {static_cast<uint64_t>(offset), size});
  }
  open_releases_.RecordRead();
  return ImmutableFileSystem::Read(request, node, size, offset, file);
}

Task<Result<BufferList>> ReleaseFileSystem::ReadRange(fuse_ino_t node, const InodeLocation& location, ByteRange range) {
  const Node* file = FindNode(node);
  if (file == nullptr) co_return MakeError(ErrorCode::kStale);
  if (range.offset >= file->attributes.size) co_return BufferList();
  range.length = std::min(range.length, file->attributes.size - range.offset);
  ReleasedFile released_file(location.reader, file->attributes);
  if (prefetcher_) {
    const Node* directory = FindNode(file->parent);
    prefetcher_->RecordRead(released_file, directory != nullptr ? directory->attributes.inode : InodeId(), range);
  }
  co_return co_await content_.Read(std::move(released_file), range);
}

Task<Status> ReleaseFileSystem::ReadSymlink(fuse_req_t request, fuse_ino_t node) {
  const auto description = DescribeNode(node);
  if (!description) co_return co_await ImmutableFileSystem::ReadSymlink(request, node);
  ReleaseNumber number = description->second;
  if (description->first == NodeKind::kDeferredLink) {
    ROWAN_CO_ASSIGN_OR_RETURN(number, co_await ResolveDeferredLink());
  }
  fuse_reply_readlink(request, FormatLinkTarget(number).c_str());
  co_return Status{};
}

Task<Status> ReleaseFileSystem::AnswerIoctl(fuse_req_t request, fuse_ino_t node, unsigned command, std::string input) {
  const auto description = DescribeNode(node);
  if (!description || description->first != NodeKind::kRelease) co_return ReplyError(request, ENOTTY);
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  int result = 0;
  if (command == kPinReleaseIoctl) {
    ROWAN_CO_RETURN_IF_ERROR(co_await pins_.AddPin(thread_id, description->second));
    result = static_cast<int>(job_tag_);
  } else if (uint64_t namespace_id = 0; command == kCompareNamespaceIoctl) {
    input.copy(reinterpret_cast<char*>(&namespace_id), sizeof(namespace_id));
    const uint64_t own_id = FindMountNamespaceId();
    result = own_id == 0 || own_id == namespace_id;
  } else if (command == kNameJobIoctl) {
    const std::string name = input.substr(0, std::min(input.find('\0'), kMaxJobNameBytes));
    if (name.empty() || !pins_.SetJobName(thread_id, name)) co_return MakeError(ErrorCode::kInvalidArgument);
    if (job_tracer_) job_tracer_->StartReplay(name, *releases_.at(description->second).release);
  } else {
    co_return ReplyError(request, ENOTTY);
  }
  fuse_reply_ioctl(request, result, nullptr, 0);
  co_return Status{};
}

bool ReleaseFileSystem::IsKnownToKernel(ReleaseNumber number) const {
  return FindNode(GetNodeId(MakeKey(NodeKind::kRelease, number))) != nullptr;
}

std::vector<ReleaseNumber> ReleaseFileSystem::ListUsedReleases(const std::vector<ReleaseNumber>& retiring_releases) {
  const TimePoint now = runtime().Now();
  const std::vector<ReleaseNumber> pinned_releases = pins_.ListPinnedReleases();
  const auto contains = [](const auto& numbers, ReleaseNumber number) {
    return std::ranges::count(numbers, number) > 0;
  };
  std::erase_if(releases_, [&](const auto& entry) {
    const auto& [number, use] = entry;
    return !IsKnownToKernel(number) && !contains(pinned_releases, number) &&
           now > use.last_lookup_time + kLookupHoldTime;
  });
  std::vector<ReleaseNumber> used_releases;
  std::vector<ReleaseNumber> due_releases;
  for (auto& [number, use] : releases_) {
    used_releases.push_back(number);
    use.is_retiring = contains(retiring_releases, number);
    if (!use.is_retiring || contains(pinned_releases, number) || now < use.next_invalidation_time) continue;
    use.invalidation_interval =
        std::clamp(2 * use.invalidation_interval, kMinInvalidationInterval, kMaxInvalidationInterval);
    use.next_invalidation_time = now + use.invalidation_interval;
    due_releases.push_back(number);
  }
  UpdateTreeRanks();
  if (!due_releases.empty()) invalidations_.Spawn(DropIdleEntries(std::move(due_releases)));
  return used_releases;
}

// A view that is in no used release has rank 0. Its reader lasts only while reads overlap, and keeps no release.
void ReleaseFileSystem::UpdateTreeRanks() {
  tree_ranks_.clear();
  for (const auto& [number, use] : releases_) {
    if (!use.release) continue;
    for (const ReleasedVolume& volume : use.release->volumes) {
      int& rank = tree_ranks_[volume.view];
      rank = std::max(rank, use.is_retiring ? 1 : 2);
    }
  }
}

int ReleaseFileSystem::GetTreeRank(View view) const {
  const auto found = tree_ranks_.find(view);
  return found != tree_ranks_.end() ? found->second : 0;
}

std::vector<ReleaseNumber> ReleaseFileSystem::SelectIdleReleases(std::vector<ReleaseNumber> releases) {
  for (const ReleaseNumber pinned_release : pins_.ListPinnedReleases()) std::erase(releases, pinned_release);
  // This host delays the retirement, whatever holds the kernel's reference. No search of /proc finds an overlay's.
  for (const auto& [number, use] : releases_) {
    if (use.is_retiring) std::erase(releases, number);
  }
  return open_releases_.SelectIdleReleases(std::move(releases));
}

Task<> ReleaseFileSystem::DropIdleEntries(std::vector<ReleaseNumber> numbers) {
  std::map<uint64_t, ReleaseNumber> releases_by_inode;
  for (const ReleaseNumber number : numbers) {
    releases_by_inode[GetInodeNumber(MakeKey(NodeKind::kRelease, number))] = number;
  }
  const std::set<ReleaseNumber> attached_releases =
      co_await open_releases_.ListAttachedReleases(std::move(releases_by_inode));
  for (const ReleaseNumber number : attached_releases) std::erase(numbers, number);
  for (const ReleaseNumber number : numbers) {
    co_await device_.InvalidateEntry(GetNodeId(MakeKey(NodeKind::kReleaseList)), std::to_string(number.value()));
  }
  co_await runtime().Sleep(kForgetDelay);
  for (const ReleaseNumber number : numbers) {
    // It is in use. Until it is looked up again, the next invalidation cannot find it.
    if (IsKnownToKernel(number)) co_await device_.LookUpPath(FormatLinkTarget(number));
  }
}

}  // namespace rowan
