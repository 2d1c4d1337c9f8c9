// Cache groups (I20) with production sites and hosts, and with members that fail or lie.
#include "client/cache_group/cache_group.h"

#include <gtest/gtest-spi.h>

#include <deque>

#include "base/checksum.h"
#include "bench/data_pattern.h"
#include "rpc/schema/site.h"
#include "simulation/simulated_client.h"

namespace rowan {
namespace {

constexpr char kChannel[] = "assets";
constexpr uint64_t kFileBytes = 600 * kKiB + 8;
constexpr size_t kFileCount = 12;
constexpr uint64_t kReleaseBytes = kFileCount * kFileBytes;
constexpr size_t kCrowdSize = SharingPolicy::kCrowdedSiteMemberCount;
// Not aligned to pages.
constexpr uint64_t kReadBytes = 100'000;
constexpr Duration kMaxReadTime = 2s;
constexpr Duration kSettlingTime = 2 * JoinCacheGroupRequest::kMaxRenewalInterval;

struct PublishedFile {
  View view;
  Attributes attributes;
  uint64_t write_id = 0;

  SharedBlockId GetFirstBlock() const {
    return {view.volume, attributes.inode, attributes.content_version, attributes.change_time, attributes.size};
  }
};

// The pointers are those of the running process.
struct SharingHost {
  SimulatedHost& machine;
  uint64_t namespace_id;
  ServerPool* sites = nullptr;
  ReleaseContent* content = nullptr;
};

// A member that the test controls.
struct ScriptedMember {
  ScriptedMember(SimulatedHost& host, Address site_address)
      : site(std::move(site_address)),
        address(host.name() + ":7900"),
        site_client(host.runtime()),
        peer_client(host.runtime(), {.server_role = Role::kClient}),
        rpc_server(host.runtime()) {}

  Task<Status> Join() {
    ROWAN_CO_ASSIGN_OR_RETURN(const CacheGroupAssignment assignment,
                              co_await site_client.Call(site, JoinCacheGroupRequest{kChannel, address, 0}, 5s));
    self = {ComputeChecksum(address), ComputeKeyId(assignment.public_key)};
    co_return {};
  }

  Task<Result<SharedPages>> ReadFrom(const SharingHost& owner, const PublishedFile& file, bool is_guess = false) {
    return peer_client.Call(owner.machine.name() + ":7900",
                            ReadSharedPagesRequest{self, file.view.snapshot, file.GetFirstBlock(), 1, is_guess}, 5s);
  }

  const Address site;
  const Address address;
  CacheGroupCaller self;
  RpcClient site_client;
  RpcClient peer_client;
  RpcServer rpc_server;
};

class CacheGroupTest : public testing::Test {
 protected:
  explicit CacheGroupTest(uint64_t seed = 1) : cluster_({.seed = seed, .gateway_count = 1, .site_count = 2}) {
    files_ = PublishFiles(kChannel);
  }

  template <typename T>
  T Run(Task<T> task) {
    return cluster_.Run(std::move(task));
  }

  // Creates the volume `name` or overwrites its files, and publishes it to the channel of that name.
  std::vector<PublishedFile> PublishFiles(const std::string& name) {
    if (volume_names_.insert(name).second) cluster_.CreateVolume(name);
    SimulatedHost& host = cluster_.AddClientHost(fmt::format("writer-{}", last_write_id_));
    SimulatedClient writer(cluster_, host);
    EXPECT_THAT(Run(writer.OpenVolume(name)), IsOk());
    std::vector<PublishedFile> files(kFileCount);
    for (size_t index = 0; index < kFileCount; ++index) {
      const Result<Attributes> existing = Run(writer.reader().ResolvePath(std::to_string(index)));
      const InodeId inode = existing.ok() ? existing->inode : *Run(writer.CreateFile(std::to_string(index)));
      files[index].write_id = ++last_write_id_;
      EXPECT_THAT(Run(writer.WritePattern(inode, {0, kFileBytes}, last_write_id_)), IsOk());
      EXPECT_THAT(Run(writer.volume().Mutate(CloseFile{inode})), IsOk());
    }
    EXPECT_THAT(Run(writer.volume().Close()), IsOk());
    const GetReleaseRequest request{{name, *cluster_.Publish(name)}};
    const View view = Run(cluster_.CallNode("site-0", request))->release.volumes.front().view;
    ViewReader reader(writer.pool(), view);
    for (size_t index = 0; index < kFileCount; ++index) {
      files[index].view = view;
      files[index].attributes = *Run(reader.ResolvePath(std::to_string(index)));
    }
    return files;
  }

  // By default the host has no disk cache, so each of its reads asks the group or a site.
  Task<> RunHost(SharingHost* host, Runtime& runtime) {
    RpcClient rpc_client(runtime);
    ServerPool sites(
        rpc_client,
        {.kind = NodeKind::kSite, .servers = cluster_.ListEndpoints(NodeKind::kSite), .preferred_server = "site-0"});
    EXPECT_THAT(co_await sites.Connect(), IsOk());
    const auto find_endpoint = [host](Address) -> Task<Result<LocalEndpoint>> {
      co_return LocalEndpoint{host->machine.name(), host->namespace_id};
    };
    CacheGroup group(sites, {.channel = kChannel, .find_local_endpoint = find_endpoint});
    EXPECT_THAT(co_await group.Start(), IsOk());
    const std::unique_ptr<DiskCache> disk_cache =
        co_await DiskCache::Open(runtime, {.capacity_bytes = disk_cache_bytes_});
    ReleaseContent content(sites, *disk_cache);
    content.SetCacheGroup(group);
    if (uses_gateways_) content.EnableOverflow(kChannel);
    host->sites = &sites;
    host->content = &content;
    co_await runtime.Sleep(24h);
  }

  void StartHost(SharingHost& host) { host.machine.Start(std::bind_front(&CacheGroupTest::RunHost, this, &host)); }

  // Each host has its own network namespace, unless `namespace_id` is set.
  void AddHosts(size_t count, std::optional<uint64_t> namespace_id = std::nullopt) {
    for (size_t index = 0; index < count; ++index) {
      SimulatedHost& machine = cluster_.AddClientHost(fmt::format("host-{}", hosts_.size()));
      StartHost(hosts_.emplace_back(machine, namespace_id.value_or(hosts_.size() + 1)));
    }
    cluster_.RunFor(kSettlingTime);
  }

  ScriptedMember& AddScriptedMember(const std::string& name) {
    ScriptedMember& member = members_.emplace_back(cluster_.AddClientHost(name), cluster_.GetNode("site-0").address);
    EXPECT_THAT(Run(member.Join()), IsOk());
    return member;
  }

  // Checks all bytes of `files_`. Returns the duration of the longest read.
  Task<Duration> ReadFiles(SharingHost& host) {
    Duration longest_time{};
    const size_t first_index = cluster_.runtime().GetRandomBelow(files_.size());
    for (size_t index = 0; index < files_.size(); ++index) {
      const PublishedFile& file = files_[(first_index + index) % files_.size()];
      const ReleasedFile released(std::make_shared<ViewReader>(*host.sites, file.view), file.attributes);
      for (uint64_t offset = 0; offset < kFileBytes; offset += kReadBytes) {
        const ByteRange range{offset, std::min(kReadBytes, kFileBytes - offset)};
        const TimePoint start_time = cluster_.runtime().Now();
        const Result<BufferList> data = co_await host.content->Read(released, range);
        longest_time = std::max(longest_time, cluster_.runtime().Now() - start_time);
        EXPECT_THAT(data, IsOk());
        if (!data.ok()) co_return Duration::max();
        EXPECT_THAT(ParsePattern(data->Flatten().view(), offset),
                    testing::ElementsAre(PatternRun{range.length, file.write_id}));
      }
    }
    co_return longest_time;
  }

  Task<Duration> ReadOnHosts(size_t first_index = 0) {
    std::vector<Task<Duration>> reads;
    for (size_t index = first_index; index < hosts_.size(); ++index) reads.push_back(ReadFiles(hosts_[index]));
    co_return std::ranges::max(co_await RunAll(std::move(reads)));
  }

  // How many times the sites send the release while the hosts from `first_index` on read it.
  double CountSiteCopies(size_t first_index = 0, Duration max_read_time = kMaxReadTime) {
    const auto get_sent_bytes = [&] {
      return cluster_.GetMetric("rpc_bytes_sent_total", "site-0") +
             cluster_.GetMetric("rpc_bytes_sent_total", "site-1");
    };
    const uint64_t initial_bytes = get_sent_bytes();
    EXPECT_LT(Run(ReadOnHosts(first_index)), max_read_time);
    return static_cast<double>(get_sent_bytes() - initial_bytes) / kReleaseBytes;
  }

  uint64_t CountPeerReads(const std::string& owner_name = {}) {
    return cluster_.GetMetric(R"(rpc_requests_total{method="ReadSharedPages"})", owner_name);
  }

  uint64_t disk_cache_bytes_ = 0;
  bool uses_gateways_ = false;
  std::deque<SharingHost> hosts_;
  SimulatedCluster cluster_;
  std::deque<ScriptedMember> members_;
  std::vector<PublishedFile> files_;

 private:
  std::set<std::string> volume_names_;
  uint64_t last_write_id_ = 0;
};

TEST_F(CacheGroupTest, SiteSendsEachReleaseOnce) {
  AddHosts(kCrowdSize);
  EXPECT_LT(CountSiteCopies(), 1.1);
  EXPECT_LT(CountSiteCopies(), 0.1);
  const std::vector<PublishedFile> old_files = std::exchange(files_, PublishFiles(kChannel));
  EXPECT_LT(CountSiteCopies(), 1.1);
  files_ = old_files;
  EXPECT_LT(CountSiteCopies(), 0.1);
}

TEST_F(CacheGroupTest, SiteSendsAWarmedFileOnce) {
  disk_cache_bytes_ = 32 * kMiB;
  AddHosts(kCrowdSize);
  const uint64_t initial_bytes = cluster_.GetMetric("rpc_bytes_sent_total", "site-0");
  for (SharingHost& host : hosts_) {
    const ReleasedFile file(std::make_shared<ViewReader>(*host.sites, files_[0].view), files_[0].attributes);
    EXPECT_THAT(Run(host.content->FetchToDisk(file, {0, kFileBytes})), IsOk());
  }
  EXPECT_LT(cluster_.GetMetric("rpc_bytes_sent_total", "site-0") - initial_bytes, 2 * kFileBytes);
}

TEST_F(CacheGroupTest, FewHostsShareOnlyWhileTheirSiteIsCongested) {
  AddHosts(8);
  EXPECT_GE(CountSiteCopies(), 8);
  EXPECT_EQ(CountPeerReads(), 0);
  cluster_.simulator().SetHostLink("site-0", {.bits_per_second = 100'000'000});
  EXPECT_LT(CountSiteCopies(), 2);
  cluster_.simulator().SetHostLink("site-0", {});
  cluster_.RunFor(61s);
  EXPECT_GE(CountSiteCopies(), 8);
}

TEST_F(CacheGroupTest, ReadersDoNotRepeatAFetchThatQueuesAtTheSite) {
  AddHosts(kCrowdSize);
  for (const char* site : {"site-0", "site-1"}) cluster_.simulator().SetHostLink(site, {.bits_per_second = 16'000'000});
  EXPECT_LT(CountSiteCopies(), 1.1);
  EXPECT_EQ(cluster_.GetMetric("cache_group_suspensions_total"), 0);
}

// Expected failure, KB47: the site's queue outlasts a reader's attempts at the owner, so each reader asks the site too.
TEST_F(CacheGroupTest, ReadersDoNotRepeatAFetchThatQueuesForSecondsAtTheSite) {
  AddHosts(kCrowdSize);
  for (const char* site : {"site-0", "site-1"}) cluster_.simulator().SetHostLink(site, {.bits_per_second = 4'000'000});
  const double copy_count = CountSiteCopies(/*first_index=*/0, /*max_read_time=*/60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(copy_count, 2), "copy_count");
}

TEST_F(CacheGroupTest, ReadersUseGatewaysWhileASlowSiteFillsTheGroup) {
  uses_gateways_ = true;
  AddHosts(SharingPolicy::kCrowdedSiteMemberCountWithGateways);
  cluster_.simulator().SetHostLink("site-0", {.bits_per_second = 100'000'000});
  const auto count_gateway_bytes = [&] {
    const uint64_t initial_bytes = cluster_.GetMetric("client_overflow_bytes_total");
    EXPECT_LT(Run(ReadOnHosts(hosts_.size() - 16)), kMaxReadTime);
    cluster_.RunFor(1s);
    return cluster_.GetMetric("client_overflow_bytes_total") - initial_bytes;
  };
  EXPECT_GT(count_gateway_bytes(), kReleaseBytes);
  for (int pass_count = 0; count_gateway_bytes() > 0; ++pass_count) ASSERT_LT(pass_count, 12);
  EXPECT_EQ(cluster_.GetMetric("cache_group_suspensions_total"), 0);
}

TEST_F(CacheGroupTest, PeerThatIsSlowFromItsFirstProbeOnIsNotUsed) {
  constexpr size_t kSlowCount = 8;
  AddHosts(kSlowCount);
  for (const SharingHost& host : hosts_) {
    cluster_.simulator().SetHostLink(host.machine.name(), {.round_trip_time = 150ms});
  }
  AddHosts(kCrowdSize - kSlowCount);
  EXPECT_LT(Run(ReadOnHosts(kSlowCount)), 100ms);
  EXPECT_GT(CountPeerReads(), 0);
}

TEST_F(CacheGroupTest, HostsOfOneNamespaceDoNotServeEachOther) {
  AddHosts(kCrowdSize, /*namespace_id=*/0);
  EXPECT_GE(CountSiteCopies(kCrowdSize - 3), 3);
  EXPECT_EQ(CountPeerReads(), 0);
  EXPECT_THAT(Run(AddScriptedMember("neighbor").ReadFrom(hosts_[0], files_[0])), HasCode(ErrorCode::kPermissionDenied));
}

TEST_F(CacheGroupTest, OwnerFetchesAGuessOnlyIfItIsPopular) {
  AddHosts(1);
  ScriptedMember& member = AddScriptedMember("guesser");
  for (int count = 0; count < 8; ++count) {
    EXPECT_TRUE(Run(member.ReadFrom(hosts_[0], files_[0], /*is_guess=*/true))->pages.data.empty());
  }
  EXPECT_EQ(Run(member.ReadFrom(hosts_[0], files_[0]))->fetched_bytes, kSharedPageBytes);
  // Fast fetches earn the allowance for a guess.
  const ReadSharedPagesRequest whole_block{member.self, files_[0].view.snapshot, files_[0].GetFirstBlock(),
                                           ~PageMask()};
  ASSERT_THAT(Run(member.peer_client.Call("host-0:7900", whole_block, 5s)), IsOk());
  EXPECT_TRUE(Run(member.ReadFrom(hosts_[0], files_[1], /*is_guess=*/true))->pages.data.empty());
  bool has_data = false;
  for (int index = 0; index < 8; ++index) {
    ScriptedMember& other = AddScriptedMember(fmt::format("guesser-{}", index));
    has_data = !Run(other.ReadFrom(hosts_[0], files_[1], /*is_guess=*/true))->pages.data.empty();
  }
  EXPECT_TRUE(has_data);
}

TEST_F(CacheGroupTest, OwnerFetchesTheWholeBlockForASecondMember) {
  AddHosts(1);
  const auto count_fetched_bytes = [&](ScriptedMember& member, PageMask pages) {
    const ReadSharedPagesRequest request{member.self, files_[0].view.snapshot, files_[0].GetFirstBlock(), pages};
    return Run(member.peer_client.Call("host-0:7900", request, 5s))->fetched_bytes;
  };
  ScriptedMember& first = AddScriptedMember("first");
  EXPECT_EQ(count_fetched_bytes(first, 0b1), kSharedPageBytes);
  EXPECT_EQ(count_fetched_bytes(first, 0b10), kSharedPageBytes);
  EXPECT_EQ(count_fetched_bytes(AddScriptedMember("second"), 0b100), kSharedBlockBytes - 2 * kSharedPageBytes);
}

TEST_F(CacheGroupTest, OwnerServesOnlyHostsWithAConfirmedGrant) {
  AddHosts(1);
  ScriptedMember& granted = AddScriptedMember("granted");
  ScriptedMember& removed = AddScriptedMember("removed");
  ScriptedMember& revoked = AddScriptedMember("revoked");
  for (ScriptedMember& member : members_) EXPECT_THAT(Run(member.ReadFrom(hosts_[0], files_[0])), IsOk());

  ASSERT_THAT(Run(cluster_.CallCatalog(RemoveGrantRequest{.client_name = "removed"})), IsOk());
  ASSERT_THAT(Run(cluster_.CallCatalog(RevokeCertificateRequest{.serial = "revoked"})), IsOk());
  cluster_.RunFor(JoinCacheGroupRequest::kMaxRenewalInterval + 1s);
  EXPECT_THAT(Run(granted.ReadFrom(hosts_[0], files_[0])), IsOk());
  EXPECT_THAT(Run(removed.Join()), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(Run(removed.ReadFrom(hosts_[0], files_[0])), HasCode(ErrorCode::kPermissionDenied));
  removed.self = granted.self;
  EXPECT_THAT(Run(removed.ReadFrom(hosts_[0], files_[0])), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(Run(revoked.ReadFrom(hosts_[0], files_[0])).status().message, testing::HasSubstr("rejects"));
}

TEST_F(CacheGroupTest, OwnerStopsServingWithoutConfirmations) {
  AddHosts(1);
  ScriptedMember& member = AddScriptedMember("member");
  const std::vector<std::string> owner_names{"host-0"};
  for (const std::vector<std::string>& names : {owner_names, cluster_.ListNodes(NodeKind::kMeta)}) {
    ASSERT_THAT(Run(member.Join()), IsOk());
    EXPECT_THAT(Run(member.ReadFrom(hosts_[0], files_[0])), IsOk());
    for (const std::string& name : names) cluster_.SetLinkCut(name, "site-0", true);
    for (int count = 0; count < 6; ++count) {
      cluster_.RunFor(5s);
      std::ignore = Run(member.Join());
    }
    EXPECT_THAT(Run(member.ReadFrom(hosts_[0], files_[0])), HasCode(ErrorCode::kPermissionDenied));
    cluster_.simulator().UnblockAllLinks();
    cluster_.RunFor(30s);
  }
}

TEST_F(CacheGroupTest, OwnerServesOnlyContentOfTheChannel) {
  // The owner has a grant on this channel too.
  const std::vector<PublishedFile> other_files = PublishFiles("secret");
  AddHosts(1);
  ScriptedMember& member = AddScriptedMember("member");
  EXPECT_TRUE(Run(member.ReadFrom(hosts_[0], other_files[0]))->pages.data.empty());
  PublishedFile empty_file = files_[0];
  empty_file.attributes.size = 0;
  EXPECT_THAT(Run(member.ReadFrom(hosts_[0], empty_file)), HasCode(ErrorCode::kInvalidArgument));
}

TEST_F(CacheGroupTest, OldSnapshotDoesNotFillTheBlockOfNewContent) {
  PublishedFile file = PublishFiles(kChannel)[0];
  file.view = files_[0].view;
  AddHosts(1);
  EXPECT_TRUE(Run(AddScriptedMember("member").ReadFrom(hosts_[0], file))->pages.data.empty());
}

TEST_F(CacheGroupTest, AddressThatLeadsToAnotherNameGetsNoRequest) {
  AddHosts(kCrowdSize);
  SimulatedHost& impostor = cluster_.AddClientHost("impostor");
  RpcServer server(impostor.runtime());
  server.Register<ProbeMemberRequest>([](const PeerIdentity&, auto) -> Task<Result<Empty>> { co_return Empty{}; });
  ASSERT_THAT(server.Listen("impostor:7900"), IsOk());
  cluster_.simulator().SetMisroute("member", "impostor");
  AddScriptedMember("member");
  cluster_.RunFor(kSettlingTime);
  EXPECT_GT(cluster_.GetMetric("rpc_identity_failures_total", "host-0"), 0);
  EXPECT_EQ(cluster_.GetMetric(R"(rpc_requests_total{method="ProbeMember"})", "impostor"), 0);
}

TEST_F(CacheGroupTest, GroupFormsAgainAfterItsSiteFails) {
  AddHosts(kCrowdSize);
  cluster_.GetHost("site-0").Kill();
  cluster_.StartNode("site-0");
  cluster_.RunFor(2 * kSettlingTime);
  EXPECT_LT(CountSiteCopies(), 1.1);

  files_ = PublishFiles(kChannel);
  cluster_.GetHost("site-0").Pause(/*freezes_clock=*/false);
  EXPECT_LT(Run(ReadOnHosts()), kMaxReadTime);
  cluster_.RunFor(kSettlingTime);
  EXPECT_LT(CountSiteCopies(), 1.1);
  EXPECT_EQ(cluster_.GetMetric("cache_group_wrong_responses_total"), 0);
}

enum class Forgery : uint8_t { kBytes, kLength, kPageDigests, kSignature, kOtherFile, kOtherBlock, kOldRelease };

class WrongPeerTest : public CacheGroupTest, public testing::WithParamInterface<Forgery> {
 public:
  Task<Result<SharedPages>> ForgePages(const PeerIdentity& /*peer*/, ReadSharedPagesRequest request) {
    ScriptedMember& member = members_.front();
    ReadProvenPagesRequest fetch{kChannel, request.snapshot, request.block, request.pages, true, member.self.key_id};
    const size_t index =
        std::ranges::find(files_, request.block.inode, [](const auto& file) { return file.attributes.inode; }) -
        files_.begin();
    if (GetParam() == Forgery::kOtherFile || GetParam() == Forgery::kOldRelease) {
      const PublishedFile& file = GetParam() == Forgery::kOldRelease ? old_files_[index] : files_[index ^ 1];
      fetch.snapshot = file.view.snapshot;
      fetch.block = file.GetFirstBlock();
    }
    fetch.block.index = GetParam() == Forgery::kOtherBlock ? (request.block.index + 1) % 2 : request.block.index;
    ROWAN_CO_ASSIGN_OR_RETURN(ProvenPages pages, co_await member.site_client.Call(member.site, fetch, 5s));
    BlockProof& proof = pages.proof;
    switch (GetParam()) {
      case Forgery::kSignature:
      case Forgery::kPageDigests:
        proof.page_digests = ComputePageDigests(Buffer::AllocateZeroed(request.block.GetLength()));
        if (GetParam() == Forgery::kSignature) {
          proof.block_digests = ComputeBlockDigest(request.block, proof.page_digests);
          proof.signature = ProofSigner().SignDigests(proof.block_digests);
        }
        [[fallthrough]];
      case Forgery::kBytes:
        pages.data = Buffer::AllocateZeroed(pages.data.size());
        break;
      case Forgery::kLength:
        pages.data = pages.data.Slice(0, pages.data.size() / 2);
        break;
      default:
        break;
    }
    co_return SharedPages{std::move(pages)};
  }

 protected:
  std::vector<PublishedFile> old_files_ = std::exchange(files_, PublishFiles(kChannel));
};

TEST_P(WrongPeerTest, ReadersRejectTheResponseAndStopAsking) {
  AddHosts(4);
  while (hosts_.size() + members_.size() < kCrowdSize) {
    ScriptedMember& member = AddScriptedMember(fmt::format("forger-{}", members_.size()));
    member.rpc_server.Register<ProbeMemberRequest>(
        [](const PeerIdentity&, auto) -> Task<Result<Empty>> { co_return Empty{}; });
    member.rpc_server.Register<ReadSharedPagesRequest>(std::bind_front(&WrongPeerTest::ForgePages, this));
    ASSERT_THAT(member.rpc_server.Listen(member.address), IsOk());
  }
  for (ScriptedMember& member : members_) ASSERT_THAT(Run(member.Join()), IsOk());
  cluster_.RunFor(kSettlingTime);

  // Each pass finds at least one more forger for each block that has one as its owner.
  for (uint64_t count = UINT64_MAX; count != cluster_.GetMetric("cache_group_wrong_responses_total");) {
    count = cluster_.GetMetric("cache_group_wrong_responses_total");
    ASSERT_LE(count, 2 * hosts_.size() * members_.size());
    EXPECT_LT(Run(ReadOnHosts()), kMaxReadTime);
  }
  EXPECT_GT(cluster_.GetMetric("cache_group_wrong_responses_total"), members_.size());
  EXPECT_LT(CountSiteCopies(), 0.1);
}

INSTANTIATE_TEST_SUITE_P(CacheGroup, WrongPeerTest,
                         testing::Values(Forgery::kBytes, Forgery::kLength, Forgery::kPageDigests, Forgery::kSignature,
                                         Forgery::kOtherFile, Forgery::kOtherBlock, Forgery::kOldRelease));

enum class PeerFault : uint8_t { kKill, kRestart, kPowerLoss, kPause, kSlowLink, kNoPeers, kNoSite, kRevocation };

class FailingPeerTest : public testing::WithParamInterface<PeerFault>, public CacheGroupTest {
 protected:
  static constexpr size_t kFailingCount = kCrowdSize / 4;

  FailingPeerTest() : CacheGroupTest(/*seed=*/static_cast<uint64_t>(GetParam()) + 2) {}

  void InjectFault(SharingHost& host) {
    const std::string& name = host.machine.name();
    switch (GetParam()) {
      case PeerFault::kKill:
        return host.machine.Kill();
      case PeerFault::kRestart:
        host.machine.Kill();
        return StartHost(host);
      case PeerFault::kPowerLoss:
        return host.machine.CutPower();
      case PeerFault::kPause:
        return host.machine.Pause(/*freezes_clock=*/false);
      case PeerFault::kSlowLink:
        return cluster_.simulator().SetHostLink(name, {.round_trip_time = 200ms});
      case PeerFault::kNoPeers:
        for (const SharingHost& other : hosts_) cluster_.SetLinkCut(name, other.machine.name(), true);
        return;
      case PeerFault::kNoSite:
        return cluster_.SetLinkCut(name, "site-0", true);
      case PeerFault::kRevocation:
        EXPECT_THAT(Run(cluster_.CallCatalog(RevokeCertificateRequest{.serial = name})), IsOk());
    }
  }
};

TEST_P(FailingPeerTest, FifthOfTheHostsFailsDuringReads) {
  AddHosts(kCrowdSize + kFailingCount);
  std::optional<Duration> longest_time;
  TaskGroup reads;
  reads.Spawn(internal::StoreResult(ReadOnHosts(kFailingCount), longest_time));
  cluster_.RunFor(5ms);
  ASSERT_TRUE(CountPeerReads() > 0 && !longest_time);
  for (size_t index = 0; index < kFailingCount; ++index) InjectFault(hosts_[index]);
  ASSERT_TRUE(cluster_.WaitUntil([&] { return longest_time.has_value(); }));
  EXPECT_LT(longest_time, kMaxReadTime);

  // The other members take over their blocks.
  cluster_.RunFor(kSettlingTime);
  EXPECT_LT(CountSiteCopies(kFailingCount), 4);
  EXPECT_LT(Run(ReadOnHosts(kFailingCount)), 100ms);
}

INSTANTIATE_TEST_SUITE_P(CacheGroup, FailingPeerTest,
                         testing::Values(PeerFault::kKill, PeerFault::kRestart, PeerFault::kPowerLoss,
                                         PeerFault::kPause, PeerFault::kSlowLink, PeerFault::kNoPeers,
                                         PeerFault::kNoSite, PeerFault::kRevocation));

}  // namespace
}  // namespace rowan
