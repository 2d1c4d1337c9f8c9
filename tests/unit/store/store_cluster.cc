#include "unit/store/store_cluster.h"

#include "base/log.h"
#include "payload/placement.h"
#include "rpc/schema/recoding.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr char kCatalogAddress[] = "catalog:1";
constexpr GroupId kShard(2);
constexpr NodeId kClientNode(50);

}  // namespace

StoreCluster::StoreCluster(uint32_t data_fragment_count)
    : store_count_(data_fragment_count + kParityFragmentCount + 2) {
  SetLogLevel(LogLevel::kError);
  topology_.version = LogIndex(1);
  topology_.feature_version = kMinFeatureVersion;
  for (const GroupId group : {kCatalogGroup, kShard}) {
    topology_.groups[group] = {.id = group, .members = {{NodeId(100), kCatalogAddress}}, .has_started = true};
  }
  for (NodeId id(1); id.value() <= store_count_; ++id) {
    const std::string name = fmt::format("store{}", id);
    topology_.nodes[id] = {id, name, NodeKind::kStore, name + ":1", name};
    simulator_.AddHost(name);
  }
  PlacementGroup group{.epoch = Epoch(1), .data_fragment_count = data_fragment_count};
  while (group.stores.size() < store_count_ - 2) group.stores.emplace_back(group.stores.size() + 1);
  topology_.placement_groups.assign(kGroupCount, group);
  simulator_.AddHost("catalog").Start([this](Runtime& runtime) { return RunCatalog(runtime); });
  // Stores refuse a server that the topology lacks.
  topology_.nodes[kClientNode] = {kClientNode, "client", NodeKind::kGateway, "client:1"};
  simulator_.AddHost("client");
}

StoreCluster::~StoreCluster() {
  for (const auto& [id, node] : topology_.nodes) {
    if (node.kind == NodeKind::kStore && GetStore(id.value()).is_running()) GetStore(id.value()).Kill();
  }
  for (const char* name : {"client", "catalog"}) {
    if (simulator_.GetHost(name).is_running()) simulator_.GetHost(name).Kill();
  }
}

Task<> StoreCluster::RunCatalog(Runtime& runtime) {
  RpcServer server(runtime);
  server.Register<HeartbeatRequest>(
      [this](const PeerIdentity&, HeartbeatRequest request) -> Task<Result<HeartbeatResponse>> {
        co_return HandleHeartbeat(request);
      });
  server.Register<LookUpVolumeRequest>(
      [this](const PeerIdentity&, LookUpVolumeRequest request) -> Task<Result<VolumeInfo>> {
        if (is_volume_deleted_) co_return MakeError(ErrorCode::kStale);
        co_return VolumeInfo{request.volume, "volume", kShard};
      });
  server.Register<LocateVolumeRequest>(
      [this](const PeerIdentity&, LocateVolumeRequest) -> Task<Result<std::optional<GroupId>>> {
        co_return is_volume_purged_ ? std::nullopt : std::optional(kShard);
      });
  server.Register<CheckObjectsRequest>(
      [this](const PeerIdentity&, CheckObjectsRequest request) -> Task<Result<std::vector<ObjectState>>> {
        if (!is_shard_available_) co_return MakeError(ErrorCode::kUnavailable);
        std::vector<ObjectState> states;
        for (const ObjectId& object : request.objects) {
          const bool is_referenced = are_all_objects_referenced_ || object.sequence % 2 == 0;
          const ObjectState live_state = is_referenced ? ObjectState::kReferenced : ObjectState::kUndecided;
          states.push_back(dead_objects_.contains(object) ? ObjectState::kDead : live_state);
        }
        co_return states;
      });
  server.Register<FindForwardsRequest>(
      [](const PeerIdentity&, FindForwardsRequest) -> Task<Result<std::vector<ObjectForward>>> {
        co_return std::vector<ObjectForward>();
      });
  ROWAN_CHECK(server.Listen(kCatalogAddress).ok());
  co_await Future<Empty>().Get();
}

HeartbeatResponse StoreCluster::HandleHeartbeat(const HeartbeatRequest& request) {
  reports_[request.report.node] = request.report;
  for (const FilledEpoch& filled : request.report.filled_epochs) {
    PlacementGroup& group = topology_.placement_groups.at(filled.placement_group.value() - 1);
    const auto has_filled = [&](NodeId store) {
      return std::ranges::any_of(reports_[store].filled_epochs, [&](const FilledEpoch& other) {
        return other.placement_group == filled.placement_group && other.epoch == group.epoch;
      });
    };
    if (group.previous_stores.empty() || !std::ranges::all_of(group.stores, has_filled)) continue;
    group.previous_stores.clear();
    ++topology_.version;
  }
  return {.topology = request.topology_version == topology_.version ? Buffer() : EncodeToBuffer(topology_)};
}

Task<> StoreCluster::RunNode(Runtime& runtime, NodeInfo self) {
  RpcClient rpc_client(runtime);
  RpcServer rpc_server(runtime);
  ClusterView cluster(runtime, rpc_client, rpc_server, self, {.catalog_addresses = {kCatalogAddress}});
  const NodeContext context{runtime, rpc_client, rpc_server, cluster};
  std::optional<StoreServer> store;
  std::optional<PayloadClient> client;
  const std::unique_ptr<RpcServer, void (*)(RpcServer*)> stopper(&rpc_server,
                                                                 [](RpcServer* server) { server->Stop(); });
  TaskGroup tasks;
  EXPECT_EQ(co_await cluster.Start(), Status());
  if (self.kind == NodeKind::kStore) {
    EXPECT_EQ(co_await store.emplace(context, store_options_).Start(), Status());
  } else {
    client_ = &client.emplace(context, payload_options_);
    client_tasks_ = &tasks;
  }
  ROWAN_CHECK(rpc_server.Listen(self.address).ok());
  co_await Future<Empty>().Get();
}

void StoreCluster::StartCluster() {
  for (uint64_t store = 1; store <= store_count_; ++store) StartStore(store);
  simulator_.GetHost("client").Start(
      [this](Runtime& runtime) { return RunNode(runtime, topology_.nodes.at(kClientNode)); });
  simulator_.RunFor(2s);
}

void StoreCluster::StartStore(uint64_t store) {
  GetStore(store).Start(
      [this, store](Runtime& runtime) { return RunNode(runtime, topology_.nodes.at(NodeId(store))); });
}

void StoreCluster::WipeStore(uint64_t store) {
  GetStore(store).CutPower();
  GetStore(store).WipeDisk();
  StartStore(store);
}

void StoreCluster::SetLinkToClientBlocked(uint64_t store, bool is_blocked) {
  simulator_.SetLinkBlocked("client", GetStore(store).name(), is_blocked);
}

void StoreCluster::ReplaceStore(uint64_t old_store, uint64_t new_store) {
  for (PlacementGroup& group : topology_.placement_groups) {
    ++group.epoch;
    group.previous_stores = group.stores;
    std::ranges::replace(group.stores, NodeId(old_store), NodeId(new_store));
  }
  ++topology_.version;
}

bool StoreCluster::IsChanging() const {
  return std::ranges::any_of(topology_.placement_groups,
                             [](const PlacementGroup& group) { return !group.previous_stores.empty(); });
}

NodeInfo& StoreCluster::UpdateNode(uint64_t store) {
  ++topology_.version;
  return topology_.nodes.at(NodeId(store));
}

Task<Status> StoreCluster::PutNext(size_t size) {
  ROWAN_CO_ASSIGN_OR_RETURN(const PlacementChoice choice, client_->ChoosePlacement(size, Coding::kWithQuorum));
  const ObjectId object = MakeObjectId(++last_sequence_, choice.placement.value());
  const Status status = co_await client_->PutObject(object, MakeObjectData(object, size));
  if (status.ok()) sizes_[object] = size;
  // The writer's watermark passes a failed put. Repair waits for that if the put has left too few fragments.
  if (!status.ok() && object.placement.is_coded()) dead_objects_.insert(object);
  co_return status;
}

void StoreCluster::PutObjects(size_t count, size_t size) {
  for (size_t index = 0; index < count; ++index) {
    ASSERT_EQ(simulator_.Run(PutNext(size)).ToString(), Status().ToString());
  }
}

Task<> StoreCluster::PutForever(size_t max_size) {
  while (true) {
    std::ignore = co_await PutNext(1 + random_() % max_size);
    co_await simulator_.GetHost("client").runtime().Sleep(Duration(random_() % 60'000'000));
  }
}

void StoreCluster::InjectRandomFault(uint64_t store) {
  SimulatedHost& host = GetStore(store);
  const Duration duration(random_() % 2'000'000'000);
  switch (random_() % 5) {
    case 0:
      host.CutPower();
      simulator_.RunFor(duration);
      return StartStore(store);
    case 1:
      host.Pause(random_() % 2 == 0);
      simulator_.RunFor(duration);
      return host.Resume();
    case 2:
      simulator_.SetLinkBlocked(random_() % 2 == 0 ? "catalog" : "client", host.name(), true);
      break;
    case 3:
      simulator_.SetLinkBlocked("catalog", "client", true);
      break;
    default:
      host.CorruptDisk("objects/index");
  }
  simulator_.RunFor(duration);
  simulator_.UnblockAllLinks();
}

void StoreCluster::RunChangesWithFaults(size_t max_object_bytes) {
  store_options_.log.checkpoint_interval = 1s;
  store_options_.log.index_cache_entries = 8;
  simulator_.SetNetworkLatency(Duration(random_() % 10'000'000));
  StartCluster();
  for (int count = 0; count < 3; ++count) client_tasks_->Spawn(PutForever(max_object_bytes));
  for (int change = 0; change < 4; ++change) {
    const std::vector<NodeId> stores = topology_.placement_groups.front().stores;
    uint64_t new_store = 0;
    while (new_store == 0 || std::ranges::count(stores, NodeId(new_store)) > 0) {
      new_store = random_() % (store_count_ + 1);
    }
    ReplaceStore(stores[random_() % stores.size()].value(), new_store);
    if (random_() % 2 == 0) WipeStore(stores[random_() % stores.size()].value());
    for (int count = 0; count < 3; ++count) InjectRandomFault(1 + random_() % store_count_);
    for (int count = 0; count < 300 && IsChanging(); ++count) simulator_.RunFor(100ms);
    ASSERT_FALSE(IsChanging());
    ExpectAllReadable();
    simulator_.RunFor(7s);
  }
  client_tasks_->Cancel();
  simulator_.RunFor(15s);
  ASSERT_GT(sizes_.size(), 100);
  for (NodeId store(1); store.value() <= store_count_; ++store) {
    const bool is_member = std::ranges::count(topology_.placement_groups.front().stores, store) > 0;
    EXPECT_EQ(CountCopies(store.value()), is_member ? sizes_.size() : 0) << "store " << store.value();
    if (!is_member) EXPECT_EQ(CountStoredObjects(store.value()), 0);
  }
}

void StoreCluster::ExpectAllReadable() {
  for (const auto& [object, size] : std::map(sizes_)) {
    const Result<BufferList> data = simulator_.Run(client_->ReadRange({object, 0, size}));
    ASSERT_TRUE(data.ok()) << data.status().ToString();
    ASSERT_TRUE(*data == MakeObjectData(object, size));
  }
}

size_t StoreCluster::CountCopies(uint64_t store, CopyState state) {
  std::vector<ObjectId> objects;
  for (const auto& [object, size] : sizes_) {
    const PlacementGroup& group = *FindPlacementGroup(topology_, object.placement.group());
    objects.push_back(GetStoredId(object, GetMemberIndex(group, NodeId(store))));
  }
  size_t count = 0;
  for (std::span<const ObjectId> rest = objects; !rest.empty();) {
    const auto page = rest.first(std::min(rest.size(), kMaxStoreListSize));
    rest = rest.subspan(page.size());
    const InspectObjectsRequest request{{page.begin(), page.end()}, state == CopyState::kCorrupt};
    auto copies = CallStore(store, request);
    if (copies.code() == ErrorCode::kUnavailable) {
      simulator_.RunFor(2s);  // The request itself may have found the index corrupt, which starts a rebuild.
      copies = CallStore(store, request);
    }
    EXPECT_TRUE(copies.ok()) << copies.status().ToString();
    if (copies.ok()) count += std::ranges::count(*copies, state, &CopyInfo::state);
  }
  return count;
}

}  // namespace rowan
