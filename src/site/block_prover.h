// Reads pages for the owners of cache groups, and signs the proofs of their blocks (I20).
#pragma once

#include "payload/block_proof.h"
#include "reader/file_reader.h"
#include "runtime/batcher.h"

namespace rowan {

class BlockProver {
 public:
  BlockProver(Runtime& runtime, const ProofSigner& signer, MapSource& maps, FileReader& file_reader);

  // The caller has checked the host's grant, and that the view belongs to `request.channel`.
  Task<Result<ProvenPages>> ReadPages(ReadProvenPagesRequest request);

 private:
  Task<Status> CheckContent(View view, SharedBlockId block);
  // Sets all fields but `page_digests`.
  Task<Result<std::vector<Result<BlockProof>>>> SignBatch(std::vector<std::string> block_digests, Duration timeout);

  const ProofSigner& signer_;
  MapSource& maps_;
  FileReader& file_reader_;
  // The snapshots and first blocks of the files that have passed CheckContent, whose query occupies the main loop.
  LruCache<std::pair<Version, SharedBlockId>, Empty> checked_files_;
  uint64_t& proof_count_;
  uint64_t& signature_count_;
  Batcher<std::string, Result<BlockProof>> signatures_;
};

}  // namespace rowan
