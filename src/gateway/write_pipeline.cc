#include "gateway/write_pipeline.h"

namespace rowan {

WritePipeline::WritePipeline(NodeContext context, PayloadClient& payload, Attachment& attachment, LeaseRelay& leases,
                             const PackingOptions& packing, WriteCounters counters)
    : context_(context),
      payload_(payload),
      attachment_(attachment),
      leases_(leases),
      packing_(packing),
      counters_(counters) {
  attachment.SetLeaseReturnSource([&leases] { return leases.TakeReturn(); });
}

Task<Result<MutationResult>> WritePipeline::Apply(MutateRequest request) {
  const VolumeId volume = request.mutation.volume;
  leases_.HandleReturn(request.lease_return);
  // It keeps the object from being collected until the commit has an outcome (I13).
  PackedData packed;
  if (auto* write = std::get_if<WriteData>(&request.mutation.operation)) {
    ROWAN_CO_ASSIGN_OR_RETURN(packed, co_await StoreData(volume, request.generation, std::move(request.data)));
    write->payload = packed.payload;
  }
  Result<MutationResult> result = co_await attachment_.Commit(request.generation, std::move(request.mutation));
  if (result.code() == ErrorCode::kVolumeMoved) context_.cluster.ForgetVolume(volume);
  ROWAN_CO_RETURN_IF_ERROR(result);
  for (auto& [query, response] : result->leased_answers) {
    response.lease = leases_.PassOn(request.claim, leases_.Accept(response.lease));
  }
  ++(packed.reservation ? counters_.write_count : counters_.metadata_mutation_count);
  counters_.written_bytes += packed.payload.range.length;
  co_return result;
}

Task<Result<PackedData>> WritePipeline::StoreData(VolumeId volume, Generation generation, BufferList data) {
  // A generation of this gateway's previous process stays current until the next attachment fences it.
  if (!attachment_.generation()) {
    const Status attached = (co_await attachment_.GetGeneration()).status();
    if (!attached.ok() && attached.code != ErrorCode::kFenced) {
      co_return Status{ErrorCode::kUnavailable, attached.message};
    }
  }
  if (!generation || generation != attachment_.generation()) co_return PackedData();
  Result<PackedData> stored = co_await GetPacker(volume).Store(std::move(data));
  if (stored.code() == ErrorCode::kNoSpace && (co_await attachment_.ReclaimSpace()).code != ErrorCode::kNoSpace) {
    co_return MakeError(ErrorCode::kUnavailable, "the stores are full, and space is being freed");
  }
  co_return stored;
}

// A block volume is read by the host that wrote it. A large write to a file is read through other gateways.
ObjectPacker& WritePipeline::GetPacker(VolumeId volume_id) {
  const VolumeInfo* volume = context_.cluster.FindCachedVolume(volume_id);
  PackingOptions packing = packing_;
  if (volume != nullptr && volume->is_block) packing.max_cached_write_bytes = kMaxIoBytes;
  return packers_.try_emplace(volume_id, context_.runtime, payload_, attachment_, volume_id, packing).first->second;
}

}  // namespace rowan
