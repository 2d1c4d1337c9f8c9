// A store's end of the direct path (rpc/schema/direct_path.h): all that a host may ask of it. Nothing here writes to
// the log, and nothing is read from it without a gateway's permit.
#pragma once

#include <map>

#include "rpc/schema/direct_path.h"
#include "store/store_context.h"

namespace rowan {

class HostService {
 public:
  // Registers the handlers.
  explicit HostService(const StoreContext& context);

  // Takes the blocks of `fragment` that the client `uploader` has sent or is about to send. Errors: kNotFound after a
  // timeout, kInvalidArgument if they do not have the size that the id gives the fragment.
  Task<Result<Buffer>> ClaimUpload(std::string uploader, ObjectId fragment);

 private:
  // Where an upload and its put meet, in either order. Both wait in their handlers, so the server's memory budget for
  // requests bounds the uploads.
  struct Rendezvous {
    std::optional<Buffer> blocks;
    WaitQueue completed;
  };
  using UploadKey = std::pair<ObjectId, std::string>;

  // An upload passes its blocks, and a put passes nothing and gets them. Returns nothing after a timeout.
  Task<std::optional<Buffer>> ExchangeBlocks(UploadKey key, std::optional<Buffer> blocks);
  Task<Result<Empty>> HandleUpload(const PeerIdentity& peer, UploadFragmentRequest request);
  Task<Result<PermitKey>> HandleGetPermitKey(const PeerIdentity& peer, GetPermitKeyRequest request);
  Task<Result<BufferList>> HandleRead(const PeerIdentity& peer, ReadWithPermitRequest request);

  const StoreContext& context_;
  const std::string permit_secret_;
  std::map<UploadKey, Rendezvous> rendezvous_;
  uint64_t& read_count_ = context_.runtime.metrics().GetValue("store_reads_total");
};

}  // namespace rowan
