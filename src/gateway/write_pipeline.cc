#include "gateway/write_pipeline.h"

#include "base/legacy_errors.h"

namespace rowan {
namespace {

// A reservation puts 64 large objects on one group and delays collection, which stores with little space cannot afford.
constexpr uint64_t kMinAvailableBytesForUploads = 2 * kGiB;

}  // namespace

WritePipeline::WritePipeline(NodeContext context, PayloadClient& payload, Attachment& attachment, LeaseRelay& leases,
                             UploadTable& uploads, const PackingOptions& packing, BatchGate& short_write_gate,
                             WriteCounters counters)
    : context_(context),
      payload_(payload),
      attachment_(attachment),
      leases_(leases),
      uploads_(uploads),
      packing_(packing),
      short_write_gate_(short_write_gate),
      counters_(counters) {
  attachment.SetLeaseReturnSource([&leases] { return leases.TakeReturn(); });
}

Task<Result<MutationResult>> WritePipeline::Apply(const PeerIdentity& peer, MutateRequest request) {
  const VolumeId volume = request.mutation.volume;
  leases_.HandleReturn(request.lease_return);
  // Space on the stores cannot be reserved, so hosts stop buffering before it runs out.
  const bool is_nearly_full = context_.cluster.AreStoresNearlyFull();
  if (is_nearly_full) request.mutation.requests_write_lease = false;
  // It keeps the object from being collected until the commit has an outcome (I13).
  PackedData packed;
  if (auto* write = std::get_if<WriteData>(&request.mutation.operation)) {
    const TimePoint start_time = context_.runtime.Now();
    ROWAN_CO_ASSIGN_OR_RETURN(packed, co_await StoreData(peer, request));
    store_waits_.RecordSince(start_time);
    write->payload = packed.payload;
  }
  Result<MutationResult> result = co_await attachment_.Commit(request.generation, std::move(request.mutation));
  if (result.code() == ErrorCode::kVolumeMoved) context_.cluster.ForgetVolume(volume);
  ROWAN_CO_RETURN_IF_ERROR(result);
  if (is_nearly_full) result->allowance = WriteAllowance{.limit_bytes = 0};
  for (auto& [query, response] : result->leased_answers) {
    const auto* watch = std::get_if<WatchInodeQuery>(&query);
    const SessionId session = watch != nullptr ? watch->session : SessionId();
    response.lease = leases_.DelegateLease(request.claim, leases_.Accept(response.lease), session);
  }
  ++(packed.reservation ? counters_.write_count : counters_.metadata_mutation_count);
  counters_.written_bytes += packed.payload.range.length;
  co_return result;
}

Task<Result<PackedData>> WritePipeline::StoreData(const PeerIdentity& peer, MutateRequest& request) {
  // A generation of this gateway's previous process stays current until the next attachment fences it.
  if (!attachment_.generation()) {
    const Status attached = (co_await attachment_.GetGeneration()).status();
    if (!attached.ok() && attached.code != ErrorCode::kFenced) {
      co_return Status{ErrorCode::kUnavailable, attached.message};
    }
  }
  if (!request.generation || request.generation != attachment_.generation()) {
    co_return PackedData();
  }
  if (request.uploaded_range) {
    co_return co_await StoreUpload(peer, *request.uploaded_range);
  }
  Result<PackedData> stored = co_await GetPacker(request.mutation.volume).Store(std::move(request.data));
  if (stored.code() == ErrorCode::kNoSpace) {
    uploads_.RemoveAllReservations();
    if ((co_await attachment_.ReclaimSpace()).code != ErrorCode::kNoSpace) {
      co_return MakeError(ErrorCode::kUnavailable, ErrorCause::kFreeingSpace, "{}", kFreeingSpaceMessage);
    }
  }
  co_return stored;
}

Task<Result<PackedData>> WritePipeline::StoreUpload(const PeerIdentity& peer, ObjectRange range) {
  PackedData packed{{range, range.length}, uploads_.ClaimObject(range.object, peer.name)};
  if (packed.reservation == nullptr || range.object.generation != attachment_.generation()) {
    co_return MakeError(ErrorCode::kUploadMissing, "object {} is not reserved for {:?}", range.object, peer.name);
  }
  if (const Status status = co_await payload_.PutUploadedObject(range, peer.name); !status.ok()) {
    co_return Status{ErrorCode::kUploadMissing, status.ToString()};
  }
  co_return packed;
}

Result<UploadReservation> WritePipeline::ReserveUploads(const PeerIdentity& peer,
                                                        const ReserveUploadsRequest& request) {
  if (attachment_.GetRedundancy(request.volume) != Redundancy::kAuto) {
    return MakeError(ErrorCode::kNotSupported, "volume {} is not coded", request.volume);
  }
  if (const uint64_t bytes = context_.cluster.GetAvailableBytes(); bytes < kMinAvailableBytesForUploads) {
    return MakeError(ErrorCode::kNoSpace, "the stores have only {} bytes available", bytes);
  }
  ROWAN_ASSIGN_OR_RETURN(const PlacementGroupId group, payload_.ChooseUploadGroup(request.connected_group));
  ROWAN_ASSIGN_OR_RETURN(const Attachment::ObjectReservation first,
                         attachment_.ReserveObject(request.volume, {group}, kObjectsPerUploadReservation));
  ROWAN_RETURN_IF_ERROR(uploads_.AddReservation(first, peer.name));
  expiries_.Spawn(ExpireReservation(*first));
  UploadReservation reservation{first->generation, first->sequence, group};
  const Topology& topology = context_.cluster.topology();
  for (const NodeId store : FindPlacementGroup(topology, group)->stores) {
    const NodeInfo& node = *FindStore(topology, store);
    reservation.stores.push_back({node.name, node.address});
  }
  return reservation;
}

Task<> WritePipeline::ExpireReservation(ObjectId first) {
  co_await context_.runtime.Sleep(kUploadReservationDuration);
  uploads_.RemoveReservation(first);
}

// A block volume is read by the host that wrote it. A large write to a file is read through other gateways.
ObjectPacker& WritePipeline::GetPacker(VolumeId volume_id) {
  const VolumeInfo* volume = context_.cluster.FindCachedVolume(volume_id);
  PackingOptions packing = packing_;
  if (volume != nullptr && volume->is_block) packing.max_cached_write_bytes = kMaxIoBytes;
  return packers_.try_emplace(volume_id, context_.runtime, payload_, attachment_, volume_id, packing, short_write_gate_)
      .first->second;
}

}  // namespace rowan
