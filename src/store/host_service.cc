#include "store/host_service.h"

#include <absl/cleanup/cleanup.h>

#include "payload/erasure_code.h"
#include "payload/read_permit.h"

namespace rowan {
namespace {

// Shorter than a put's timeout, so that a missing upload is not taken for a fault of this store.
constexpr Duration kUploadTimeout = 700ms;
// A put has waited in a gateway's queue too, but its id is not reserved for longer.
constexpr Duration kClaimTimeout = kUploadReservationDuration + 500ms;

}  // namespace

HostService::HostService(const StoreContext& context)
    : context_(context), permit_secret_(CreatePermitSecret(context.runtime)) {
  RpcServer& server = context.rpc_server;
  server.Register(this, &HostService::HandleUpload);
  server.Register(this, &HostService::HandleGetPermitKey);
  server.Register(this, &HostService::HandleRead);
  server.Register<ProbeStoreRequest>(
      [](const PeerIdentity&, ProbeStoreRequest) -> Task<Result<Empty>> { co_return Empty(); });
}

Task<std::optional<Buffer>> HostService::ExchangeBlocks(UploadKey key, std::optional<Buffer> blocks) {
  const auto [position, is_first] = rendezvous_.try_emplace(std::move(key));
  Rendezvous& rendezvous = position->second;
  if (!rendezvous.blocks) {
    rendezvous.blocks = std::move(blocks);
  }
  if (!is_first) {
    rendezvous.completed.NotifyAll();
    co_return rendezvous.blocks;
  }
  const absl::Cleanup erase = [this, erased = position] { rendezvous_.erase(erased); };
  const Duration timeout = rendezvous.blocks ? kClaimTimeout : kUploadTimeout;
  co_await WaitUntil(context_.runtime, rendezvous.completed, context_.runtime.Now() + timeout);
  co_return rendezvous.blocks;
}

Task<Result<Empty>> HostService::HandleUpload(const PeerIdentity& peer, UploadFragmentRequest request) {
  co_await ExchangeBlocks({request.fragment, peer.name}, std::move(request.blocks));
  co_return Empty();
}

Task<Result<Buffer>> HostService::ClaimUpload(std::string uploader, ObjectId fragment) {
  std::optional<Buffer> blocks = co_await ExchangeBlocks({fragment, uploader}, std::nullopt);
  if (!blocks) {
    co_return MakeError(ErrorCode::kNotFound, "{:?} has not uploaded object {}", uploader, fragment);
  }
  const size_t expected_size = GetEncodedSize(GetStoredSize(fragment, /*object_bytes=*/0));
  if (blocks->size() != expected_size) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{:?} has uploaded {} bytes of object {}; expected {}", uploader,
                        blocks->size(), fragment, expected_size);
  }
  co_return *std::move(blocks);
}

Task<Result<PermitKey>> HostService::HandleGetPermitKey(const PeerIdentity& /*peer*/, GetPermitKeyRequest /*request*/) {
  co_return PermitKey{permit_secret_, context_.runtime.Now().time_since_epoch() + kPermitDuration};
}

Task<Result<BufferList>> HostService::HandleRead(const PeerIdentity& peer, ReadWithPermitRequest request) {
  if (!HasValidSignature(permit_secret_, peer.name, request) ||
      context_.runtime.Now() >= TimePoint(request.expiry_time)) {
    co_return MakeError(ErrorCode::kPermissionDenied, "the permit of {:?} is invalid or has expired", peer.name);
  }
  ++read_count_;
  ExtentMap concatenation;
  for (const ObjectRange& range : request.ranges) {
    concatenation.extents.push_back({concatenation.file_size, range});
    concatenation.file_size += range.length;
  }
  co_return co_await context_.reads.RunHostRead(
      ReadFileRange(context_.log, concatenation, {0, concatenation.file_size}));
}

}  // namespace rowan
