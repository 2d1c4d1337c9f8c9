#include "client/cache_group/cache_group.h"

#include "base/checksum.h"
#include "base/log.h"
#include "client/cache_group/peer_server.h"
#include "client/connection/server_list.h"

namespace rowan {
namespace {

constexpr Duration kJoinTimeout = 2s;
constexpr Duration kMinRenewalInterval = 100ms;
// Hosts tend to start together, so one change of the members predicts more.
constexpr Duration kRenewalIntervalAfterChange = 500ms;
// Each takes up to ReadSharedPagesRequest::kMaxWait, and is repeated only while the owner's site is still sending.
constexpr int kMaxReadAttemptCount = 3;
// Adjacent blocks have one owner, and so have small files that were created together. The guesses around a miss then
// share messages and signatures, and a hot file or directory still spreads over several hosts.
constexpr uint64_t kBlocksPerOwner = 4;
constexpr uint64_t kSmallFilesPerOwner = 16;

uint64_t ComputePlacementHash(const SharedBlockId& block) {
  const bool is_small = block.file_size <= kSharedBlockBytes;
  const std::array fields{block.volume.value(), block.inode.value() / (is_small ? kSmallFilesPerOwner : 1),
                          is_small ? UINT64_MAX : block.index / kBlocksPerOwner};
  return ComputeChecksum({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
}

SharedBlockId GetBlockId(const ReleasedFile& file, uint64_t offset) {
  const auto& [volume, inode, content_version, change_time] = file.content;
  return {volume, inode, content_version, change_time, file.size, offset / kSharedBlockBytes};
}

}  // namespace

CacheGroup::CacheGroup(ServerPool& sites, CacheGroupOptions options)
    : sites_(sites), runtime_(sites.runtime()), options_(std::move(options)) {}

CacheGroup::~CacheGroup() {
  std::string counts;
  for (const auto& [name, value] : runtime_.metrics().values()) {
    if (name.starts_with("cache_group_")) counts += fmt::format(" {}={}", name, value);
  }
  LogInfo("leaving a cache group of {} peers:{}", membership_->peers.size(), counts);
}

Task<Status> CacheGroup::Start() {
  const Status status = co_await Listen();
  tasks_.Spawn(MaintainMembership());
  co_return status;
}

Task<Status> CacheGroup::Listen() {
  if (!server_) {
    const auto create_server = [rpc_options = sites_.rpc_client().options(), channel = options_.channel,
                                group = receiver_.remote()](Runtime& runtime) {
      return std::make_unique<PeerServer>(runtime, rpc_options, channel,
                                          [group] { group.Post([](CacheGroup& self) { self.RequestRenewal(); }); });
    };
    ROWAN_CO_ASSIGN_OR_RETURN(server_, LoopOwner<PeerServer>::Start(runtime_, "cache-group", create_server));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const LocalEndpoint local, co_await options_.find_local_endpoint(sites_.current_address()));
  Status status;
  for (int index = 0; index < (options_.address.empty() ? CacheGroupOptions::kDefaultPortCount : 1); ++index) {
    const Address address = options_.address.empty()
                                ? fmt::format("{}:{}", local.host, CacheGroupOptions::kFirstDefaultPort + index)
                                : options_.address;
    status = co_await server_->remote().Call(
        runtime_, [address](PeerServer& server) -> Task<Status> { co_return server.Listen(address); });
    if (status.ok()) {
      join_request_ = {options_.channel, address, local.namespace_id};
      break;
    }
  }
  co_return status;
}

Task<> CacheGroup::MaintainMembership() {
  while (join_request_.address.empty()) {
    co_await runtime_.Sleep(JoinCacheGroupRequest::kMaxRenewalInterval);
    std::ignore = co_await Listen();
  }
  Duration interval = kRenewalIntervalAfterChange;
  for (bool has_warned = false;;) {
    is_renewal_due_ = false;
    const Result<bool> has_changed = co_await RenewMembership();
    server_->remote().Post(
        [is_renewed = has_changed.ok()](PeerServer& server) { server.SetSiteReachable(is_renewed); });
    const bool is_expired = !has_changed.ok() && runtime_.Now() >= membership_->expiry_time;
    if (!std::exchange(has_warned, is_expired) && is_expired) {
      LogWarning("cannot join a cache group of channel {:?}: {}", options_.channel, has_changed.status());
    }
    interval = has_changed.ok() && *has_changed ? kRenewalIntervalAfterChange
                                                : std::min(2 * interval, JoinCacheGroupRequest::kMaxRenewalInterval);
    const TimePoint due_time = runtime_.Now() + interval;
    co_await runtime_.Sleep(kMinRenewalInterval);
    if (!is_renewal_due_) co_await WaitUntil(runtime_, renewal_due_, due_time);
  }
}

Task<Result<bool>> CacheGroup::RenewMembership() {
  RpcClient& rpc_client = sites_.rpc_client();
  const auto membership = std::make_shared<Membership>();
  membership->site = sites_.current_address();
  membership->expiry_time = runtime_.Now() + Membership::kDuration;
  ROWAN_CO_ASSIGN_OR_RETURN(
      const CacheGroupAssignment assignment,
      co_await rpc_client.Call(membership->site, join_request_, kJoinTimeout, ServerPool::Attempts::kSilenceTimeout));
  if (assignment.revocation_count > rpc_client.peer_directory().revoked_serials.size() ||
      !rpc_client.peer_directory().names_by_address.contains(membership->site)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await FetchServerList(rpc_client, membership->site, kJoinTimeout));
  }

  membership->self = {ComputeChecksum(join_request_.address), ComputeKeyId(assignment.public_key)};
  const auto directory = std::make_shared<PeerDirectory>(rpc_client.peer_directory());
  for (const CacheGroupMember& member : assignment.members) {
    // A member that claims a server's address must not change the name that is expected there.
    if (member.namespace_id != join_request_.namespace_id &&
        directory->names_by_address.emplace(member.address, member.name).second) {
      membership->peers.emplace(ComputeChecksum(member.address), member);
    }
  }
  membership->directory = directory;
  const bool has_changed = membership->peers != membership_->peers;
  membership_ = membership;
  server_->remote().Post([membership](PeerServer& server) { server.SetMembership(membership); });
  peers_.SetMembership(*membership, assignment.public_key);
  policy_.SetSiteMemberCount(assignment.site_member_count);
  co_return has_changed;
}

void CacheGroup::RequestRenewal() {
  is_renewal_due_ = true;
  renewal_due_.NotifyAll();
}

void CacheGroup::RecordServerRead(TimePoint start_time) {
  const TimePoint now = runtime_.Now();
  policy_.RecordServerRead(now - start_time, sites_.rpc_client().GetRoundTripTime(sites_.current_address()), now);
}

std::optional<uint64_t> CacheGroup::FindOwner(const SharedBlockId& block) {
  const uint64_t placement_hash = ComputePlacementHash(block);
  return policy_.ShouldShare(placement_hash, runtime_.Now()) ? peers_.FindOwner(placement_hash) : std::nullopt;
}

bool CacheGroup::HasOwner(const ReleasedFile& file, uint64_t offset) {
  return runtime_.Now() < membership_->expiry_time && FindOwner(GetBlockId(file, offset));
}

bool CacheGroup::DeclinesGuesses() const {
  const TimePoint now = runtime_.Now();
  return policy_.AreServersSaturated(now) && now < membership_->expiry_time && peers_.HasUsablePeer() &&
         !policy_.ShouldGuess();
}

Task<Result<BufferList>> CacheGroup::Read(ReleasedFile file, ByteRange range, SharedReadKind kind) {
  const TimePoint now = runtime_.Now();
  if (now >= membership_->expiry_time) co_return MakeError(ErrorCode::kUnavailable);
  if (membership_->site != sites_.current_address()) RequestRenewal();

  std::vector<Task<Result<BufferList>>> reads;
  for (uint64_t offset = range.offset, end_offset = offset + range.length; offset < end_offset;) {
    const SharedBlockId block = GetBlockId(file, offset);
    const std::optional<uint64_t> owner_id = FindOwner(block);
    if (!owner_id) {
      runtime_.metrics().GetValue("cache_group_bypassed_bytes_total") += range.length;
      co_return MakeError(ErrorCode::kUnavailable);
    }
    const ByteRange part{offset - block.GetOffset(),
                         std::min(end_offset, block.GetOffset() + kSharedBlockBytes) - offset};
    const ReadSharedPagesRequest request{
        membership_->self, file.reader->view().snapshot,   block,
        GetPageMask(part), kind == SharedReadKind::kGuess, policy_.has_gateways() || kind == SharedReadKind::kWarming};
    reads.push_back(ReadBlock(*owner_id, request, part, kind == SharedReadKind::kAwaited));
    offset += part.length;
  }
  co_return co_await ConcatenateReads(std::move(reads));
}

Task<Result<BufferList>> CacheGroup::ReadBlock(uint64_t owner_id, ReadSharedPagesRequest request, ByteRange range,
                                               bool is_awaited) {
  const TimePoint start_time = runtime_.Now();
  SharedPages response;
  bool is_hit = true;
  for (int attempt = 1; attempt <= kMaxReadAttemptCount; ++attempt) {
    const bool is_last_attempt = attempt == kMaxReadAttemptCount;
    response = co_await (owner_id == request.caller.member_id ? ReadOwnedPages(request)
                                                              : peers_.ReadPages(owner_id, request, is_last_attempt));
    is_hit &= response.fetched_bytes == 0;
    if (!response.is_site_busy || request.accepts_redirect || !response.pages.data.empty()) break;
  }
  const BufferList& data = response.pages.data;
  // A failure is one member's, which is then suspended, and says nothing about the group.
  if (is_awaited && (!data.empty() || response.is_site_busy)) {
    policy_.RecordPeerRead(runtime_.Now() - start_time, sites_.rpc_client().GetRoundTripTime(membership_->site),
                           is_hit && !data.empty());
  }
  if (data.empty()) {
    ++runtime_.metrics().GetValue(request.is_guess ? "cache_group_missed_guesses_total"
                                                   : "cache_group_failed_reads_total");
    co_return MakeError(request.is_guess ? ErrorCode::kNotFound : ErrorCode::kUnavailable);
  }
  co_return data.Slice(range.offset % kSharedPageBytes, range.length);
}

// These pages have come from the site on this host's own link, so they need no verification.
Task<SharedPages> CacheGroup::ReadOwnedPages(ReadSharedPagesRequest request) {
  Result<SharedPages> response = co_await server_->remote().Call(
      runtime_, [request](PeerServer& server) { return server.blocks().ReadPages(request); });
  co_return response.ok() ? *std::move(response) : SharedPages();
}

}  // namespace rowan
