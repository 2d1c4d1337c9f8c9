// The write path of a gateway's worker for one shard: it makes a mutation's data durable on the stores (I2), commits
// the mutation, and passes the leases that come back on to the client.
#pragma once

#include <map>

#include "commit/object_packer.h"
#include "gateway/upload_table.h"
#include "lease/lease_relay.h"
#include "rpc/schema/gateway.h"
#include "rpc/wait_histogram.h"

namespace rowan {

// A worker creates them at its start, so that they are exported before the first write.
struct WriteCounters {
  explicit WriteCounters(Metrics& metrics)
      : write_count(metrics.GetValue("gateway_writes_total")),
        written_bytes(metrics.GetValue("gateway_written_bytes_total")),
        metadata_mutation_count(metrics.GetValue("gateway_metadata_mutations_total")) {}

  uint64_t& write_count;
  uint64_t& written_bytes;
  uint64_t& metadata_mutation_count;
};

class WritePipeline {
 public:
  WritePipeline(NodeContext context, PayloadClient& payload, Attachment& attachment, LeaseRelay& leases,
                UploadTable& uploads, const PackingOptions& packing, BatchGate& short_write_gate,
                WriteCounters counters);

  // The caller has checked the client's grant, and has set the mutation's principal and privilege.
  Task<Result<MutationResult>> Apply(const PeerIdentity& peer, MutateRequest request);
  // The caller has checked the client's grant.
  Result<UploadReservation> ReserveUploads(const PeerIdentity& peer, const ReserveUploadsRequest& request);

 private:
  // The payload is empty unless the request's generation is the attachment's; the shard then only deduplicates or
  // refuses the write.
  Task<Result<PackedData>> StoreData(const PeerIdentity& peer, MutateRequest& request);
  Task<Result<PackedData>> StoreUpload(const PeerIdentity& peer, ObjectRange range);
  Task<> ExpireReservation(ObjectId first);
  ObjectPacker& GetPacker(VolumeId volume_id);

  NodeContext context_;
  PayloadClient& payload_;
  Attachment& attachment_;
  LeaseRelay& leases_;
  UploadTable& uploads_;
  const PackingOptions& packing_;
  BatchGate& short_write_gate_;
  std::map<VolumeId, ObjectPacker> packers_;
  WriteCounters counters_;
  WaitHistogram store_waits_{context_.runtime, "write_payload"};
  TaskGroup expiries_;
};

}  // namespace rowan
