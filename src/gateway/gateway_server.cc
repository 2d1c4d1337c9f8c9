#include "gateway/gateway_server.h"

#include <map>

#include "base/checksum.h"
#include "cluster/load_meter.h"
#include "gateway/file_reader.h"
#include "gateway/session_balancer.h"
#include "gateway/squashed_reads.h"

namespace rowan {
namespace {

constexpr size_t kMaxHeldInodeCount = 1 << 20;
constexpr size_t kMaxMutationBytes = 128 * kKiB;
constexpr size_t kMaxReturnedKeyCount = 64;

PrincipalId GetPrincipal(const PeerIdentity& peer) { return PrincipalId(ComputeChecksum(peer.name)); }

Access GetRequiredAccess(const Operation& operation) {
  return GetProperties(operation).grant == RequiredGrant::kWrite ? Access::kWrite : Access::kRead;
}

// Keeps one client's oversized request from failing the batch that it would share with others.
Status CheckMutationSize(const MutateRequest& request) {
  if (const size_t count =
          std::max(request.mutation.abandoned_sequences.size(), request.mutation.abandoned_creations.size());
      count > kMaxAbandonedSequences) {
    return MakeError(ErrorCode::kTooLarge, "{} abandoned sequences exceed {}", count, kMaxAbandonedSequences);
  }
  if (const size_t count = request.lease_return.keys.size(); count > kMaxReturnedKeyCount) {
    return MakeError(ErrorCode::kTooLarge, "{} returned lease keys exceed {}", count, kMaxReturnedKeyCount);
  }
  if (std::holds_alternative<WriteData>(request.mutation.operation)) {
    if (!request.data.empty() && request.data.size() <= kMaxIoBytes) return {};
    return MakeError(ErrorCode::kInvalidArgument, "write of {} bytes is not between 1 and {}", request.data.size(),
                     kMaxIoBytes);
  }
  const size_t size = EncodeToString(request.mutation.operation).size();
  if (size <= kMaxMutationBytes) return {};
  return MakeError(ErrorCode::kTooLarge, "mutation of {} bytes exceeds {}", size, kMaxMutationBytes);
}

struct ShardLink {
  ShardLink(NodeContext context, GroupId group, const GatewayOptions& options)
      : validator(context, group, options.validation), attachment(context, group, options.attachment) {
    attachment.SetLeaseReturnSource([this] { return validator.leases().TakeReturn(); });
  }

  Validator validator;
  Attachment attachment;
  std::map<VolumeId, ObjectPacker> packers;
};

struct VolumeRoute {
  ShardLink* link = nullptr;
  // Decided together with the grant, because a volume that was just looked up need not be in the cache.
  bool is_root_squashed = false;
};

}  // namespace

struct GatewayServer::State {
  State(NodeContext node_context, GatewayOptions gateway_options)
      : context(node_context),
        options(gateway_options),
        payload(context, options.payload),
        answers(options.map_cache_bytes / 4),
        file_reader(context.runtime, payload, options.map_cache_bytes - options.map_cache_bytes / 4) {}

  // Checks the peer's grant, and finds the volume's shard.
  Task<Result<VolumeRoute>> ResolveRoute(const PeerIdentity& peer, VolumeId volume_id, Access access) {
    if (const VolumeInfo* volume = context.cluster.FindCachedVolume(volume_id)) {
      co_return GetRoute(peer, *volume, access);
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await context.cluster.FindVolume(volume_id));
    co_return GetRoute(peer, volume, access);
  }

  Result<VolumeRoute> GetRoute(const PeerIdentity& peer, const VolumeInfo& volume, Access access) {
    ROWAN_RETURN_IF_ERROR(context.cluster.CheckAccess(peer, GrantScope::kVolume, volume.name, access));
    return VolumeRoute{&links.try_emplace(volume.group, context, volume.group, options).first->second,
                       !volume.is_block && context.cluster.IsRootSquashed(peer, volume.name)};
  }

  // A block volume is read by the host that wrote it. A large write to a file is read through other gateways.
  ObjectPacker& GetPacker(ShardLink& link, VolumeId volume_id) {
    const VolumeInfo* volume = context.cluster.FindCachedVolume(volume_id);
    PackingOptions packing = options.packing;
    if (volume != nullptr && volume->is_block) packing.max_cached_write_bytes = kMaxIoBytes;
    return link.packers.try_emplace(volume_id, context.runtime, payload, link.attachment, volume_id, packing)
        .first->second;
  }

  Task<Result<Empty>> CheckSquashedRead(ShardLink& link, QueryRequest request) {
    const VolumeId volume = request.query.view.volume;
    const Status status = co_await CheckSquashedQuery(link.validator, answers, std::move(request));
    co_return ForgetIfMoved(volume, status.ok() ? Result<Empty>(Empty{}) : status);
  }

  template <typename T>
  Result<T> ForgetIfMoved(VolumeId volume, Result<T> result) {
    if (result.code() == ErrorCode::kVolumeMoved) context.cluster.ForgetVolume(volume);
    return result;
  }

  Task<Result<VolumeInfo>> HandleFindVolume(const PeerIdentity& peer, FindVolumeRequest request) {
    // The grant is checked first, so that a refusal does not reveal whether the volume exists.
    ROWAN_CO_RETURN_IF_ERROR(context.cluster.CheckAccess(peer, GrantScope::kVolume, request.name, Access::kRead));
    ROWAN_CO_ASSIGN_OR_RETURN(VolumeInfo volume, co_await context.cluster.FindVolumeByName(std::move(request.name)));
    volume.is_root_squashed = context.cluster.IsRootSquashed(peer, volume.name);
    co_return volume;
  }

  Task<Result<std::optional<Endpoint>>> HandleChooseGateway(const PeerIdentity& peer, ChooseGatewayRequest request) {
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await context.cluster.FindVolume(request.volume));
    ROWAN_CO_RETURN_IF_ERROR(context.cluster.CheckAccess(peer, GrantScope::kVolume, volume.name, Access::kRead));
    co_return balancer.ChooseGateway(volume.group, request);
  }

  Task<Result<Generation>> HandleGetGeneration(const PeerIdentity& peer, GetGenerationRequest request) {
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route, co_await ResolveRoute(peer, request.volume, Access::kRead));
    Result<Generation> generation = co_await route.link->attachment.GetGeneration();
    // A client that fails here leaves without a metered request, so the gateway would look idle and healthy.
    if (!generation.ok()) balancer.RecordFailure();
    co_return generation;
  }

  Task<Result<VersionedAnswer>> HandleQuery(const PeerIdentity& peer, QueryRequest request) {
    const VolumeId volume = request.query.view.volume;
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route, co_await ResolveRoute(peer, volume, Access::kRead));
    if (route.is_root_squashed) ROWAN_CO_RETURN_IF_ERROR(co_await CheckSquashedRead(*route.link, request));
    ++query_count;
    ROWAN_CO_ASSIGN_OR_RETURN(
        VersionedAnswer response,
        ForgetIfMoved(volume, co_await route.link->validator.AnswerClient(answers, std::move(request))));
    if (auto* usage = response.answer.ok() ? std::get_if<VolumeUsage>(&*response.answer) : nullptr) {
      usage->cluster_available_bytes = context.cluster.GetAvailableBytes();
    }
    co_return response;
  }

  struct ClientRead final : FileReader::Operation {
    ClientRead(State& state, const ReadRequest& request, RpcReply reply)
        : Operation(request), gateway(state), reply(std::move(reply)) {}

    void Complete(Result<ReadResponse> response) override {
      const VolumeId volume = request().view.volume;
      const size_t byte_count = response.ok() ? response->data.size() : 0;
      gateway.read_count += response.ok() ? 1 : 0;
      gateway.read_bytes += byte_count;
      gateway.context.cluster.load_meter().Record(reply.peer().name, {LoadKind::kRead, volume, byte_count},
                                                  response.code(), gateway.context.runtime.Now() - start_time);
      reply.Send(gateway.ForgetIfMoved(volume, std::move(response)));
    }

    State& gateway;
    RpcReply reply;
    TimePoint start_time = gateway.context.runtime.Now();
  };

  void HandleRead(const ReadRequest& request, RpcReply reply) {
    auto read = std::make_unique<ClientRead>(*this, request, std::move(reply));
    if (const VolumeInfo* volume = context.cluster.FindCachedVolume(request.view.volume)) {
      const Result<VolumeRoute> route = GetRoute(read->reply.peer(), *volume, Access::kRead);
      if (route.ok() && !route->is_root_squashed) return file_reader.StartRead(route->link->validator, std::move(read));
    }
    tasks.Spawn(RouteAndRead(std::move(read)));
  }

  Task<> RouteAndRead(std::unique_ptr<ClientRead> read) {
    const ReadRequest& request = read->request();
    const Result<VolumeRoute> route = co_await ResolveRoute(read->reply.peer(), request.view.volume, Access::kRead);
    if (!route.ok()) co_return read->Complete(route.status());
    if (route->is_root_squashed) {
      const QueryRequest query{{request.view, request.floor, GetExtentsQuery{request.inode}}, request.claim};
      const Result<Empty> checked = co_await CheckSquashedRead(*route->link, query);
      if (!checked.ok()) co_return read->Complete(checked.status());
    }
    file_reader.StartRead(route->link->validator, std::move(read));
  }

  Task<Result<MutationResult>> HandleMutate(const PeerIdentity& peer, MutateRequest request) {
    const VolumeId volume = request.mutation.volume;
    request.mutation.principal = GetPrincipal(peer);
    ROWAN_CO_RETURN_IF_ERROR(CheckMutationSize(request));
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route,
                              co_await ResolveRoute(peer, volume, GetRequiredAccess(request.mutation.operation)));
    Privilege& privilege = request.mutation.privilege;
    if (route.is_root_squashed && privilege != Privilege::kNobody) privilege = Privilege::kAnyUserButRoot;
    if (privilege > Privilege::kNobody) privilege = Privilege::kNobody;
    // Leased answers would bypass CheckSquashedRead.
    if (route.is_root_squashed) request.mutation.requests_leases = false;
    LeaseRelay& leases = route.link->validator.leases();
    leases.HandleReturn(request.lease_return);
    PackedData packed;
    if (auto* write = std::get_if<WriteData>(&request.mutation.operation)) {
      // A generation of this gateway's previous process stays current until the next attachment fences it.
      if (!route.link->attachment.generation()) {
        const Status attached = (co_await route.link->attachment.GetGeneration()).status();
        if (!attached.ok() && attached.code != ErrorCode::kFenced) {
          co_return Status{ErrorCode::kUnavailable, attached.message};
        }
      }
      // Under another generation the payload stays empty: the shard can only deduplicate or refuse the write.
      if (request.generation && request.generation == route.link->attachment.generation()) {
        Result<PackedData> stored = co_await GetPacker(*route.link, volume).Store(std::move(request.data));
        if (stored.code() == ErrorCode::kNoSpace &&
            (co_await route.link->attachment.ReclaimSpace()).code != ErrorCode::kNoSpace) {
          co_return MakeError(ErrorCode::kUnavailable, "the stores are full, and space is being freed");
        }
        ROWAN_CO_ASSIGN_OR_RETURN(packed, std::move(stored));
      }
      write->payload = packed.payload;
    }
    ROWAN_CO_ASSIGN_OR_RETURN(
        MutationResult result,
        ForgetIfMoved(volume, co_await route.link->attachment.Commit(request.generation, std::move(request.mutation))));
    for (auto& [query, response] : result.leased_answers) {
      response.lease = leases.PassOn(request.claim, leases.Accept(response.lease));
    }
    ++(packed.reservation ? write_count : mutation_count);
    written_bytes += packed.payload.range.length;
    co_return result;
  }

  Task<Result<Version>> HandleRenewSession(const PeerIdentity& peer, RenewSessionRequest request) {
    const VolumeId volume = request.report.volume;
    request.report.principal = GetPrincipal(peer);
    if (request.report.held_inodes.size() > kMaxHeldInodeCount) {
      co_return MakeError(ErrorCode::kTooLarge, "{} held inodes exceed {}", request.report.held_inodes.size(),
                          kMaxHeldInodeCount);
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route, co_await ResolveRoute(peer, volume, Access::kRead));
    co_return ForgetIfMoved(volume, co_await route.link->attachment.RenewSession(std::move(request.report)));
  }

  Task<Result<LeaseUpdate>> HandleSyncLeases(const PeerIdentity& peer, SyncClientLeasesRequest request) {
    ROWAN_CO_ASSIGN_OR_RETURN(const VolumeRoute route, co_await ResolveRoute(peer, request.volume, Access::kRead));
    co_return co_await route.link->validator.leases().HandleSync(request.sync);
  }

  NodeContext context;
  GatewayOptions options;
  uint64_t& query_count = context.runtime.metrics().GetValue("gateway_queries_total");
  uint64_t& read_count = context.runtime.metrics().GetValue("gateway_reads_total");
  uint64_t& read_bytes = context.runtime.metrics().GetValue("gateway_read_bytes_total");
  uint64_t& write_count = context.runtime.metrics().GetValue("gateway_writes_total");
  uint64_t& written_bytes = context.runtime.metrics().GetValue("gateway_written_bytes_total");
  uint64_t& mutation_count = context.runtime.metrics().GetValue("gateway_metadata_mutations_total");
  SessionBalancer balancer{context};
  PayloadClient payload;
  AnswerCache answers;
  FileReader file_reader;
  std::map<GroupId, ShardLink> links;
  TaskGroup tasks;
};

GatewayServer::GatewayServer(NodeContext context, GatewayOptions options)
    : state_(std::make_unique<State>(context, options)) {}

GatewayServer::~GatewayServer() = default;

Task<> GatewayServer::ReturnLeases() {
  TaskGroup returns;
  for (auto& [group, link] : state_->links) returns.Spawn(link.validator.leases().Close());
  co_await returns.Join();
}

Task<Status> GatewayServer::Start() {
  RpcServer& server = state_->context.rpc_server;
  LoadMeter& load_meter = state_->context.cluster.load_meter();
  server.Register(state_.get(), &State::HandleFindVolume);
  server.Register(state_.get(), &State::HandleChooseGateway);
  server.Register(state_.get(), &State::HandleGetGeneration);
  load_meter.RegisterMetered(server, state_.get(), &State::HandleQuery);
  server.RegisterInline<ReadRequest>(std::bind_front(&State::HandleRead, state_.get()));
  load_meter.RegisterMetered(server, state_.get(), &State::HandleMutate);
  server.Register(state_.get(), &State::HandleRenewSession);
  server.Register(state_.get(), &State::HandleSyncLeases);
  co_return {};
}

}  // namespace rowan
