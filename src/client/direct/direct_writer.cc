#include "client/direct/direct_writer.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "payload/erasure_code.h"
#include "payload/placement.h"

namespace rowan {
namespace {

// The rest of a reservation's duration is for the mutation to reach the gateway.
constexpr Duration kMaxReservationAge = kUploadReservationDuration * 4 / 5;
constexpr Duration kRenewalAge = kUploadReservationDuration / 5;
constexpr Duration kMinReservationWait = 100ms;
// Another group costs up to ten handshakes, which is a few percent of the CPU time for this much.
constexpr uint64_t kGroupRotationBytes = 256 * kMiB;

}  // namespace

bool DirectWriter::MayUpload(size_t write_bytes) const {
  return pool_.MayUseDirectPath(write_bytes) && !cooldown_.IsActive(pool_.runtime().Now()) &&
         !pool_.upload_window().IsLinkSlow();
}

bool DirectWriter::PrepareUpload(size_t write_bytes) {
  if (!MayUpload(write_bytes)) return false;
  RenewReservations(write_bytes);
  return reservations_.empty() && request_.size() > 0 && pool_.runtime().Now() < wait_deadline_;
}

Task<> DirectWriter::WaitForReservation() { co_await WaitUntil(pool_.runtime(), request_ended_, wait_deadline_); }

std::optional<ObjectRange> DirectWriter::TryUpload(const BufferList& data) {
  if (!MayUpload(data.size())) return std::nullopt;
  DropUnusableReservations();
  if (reservations_.empty()) {
    return std::nullopt;
  }
  Reservation& reservation = reservations_.front();
  const auto& [generation, first_sequence, placement_group, stores, min_object_bytes] = reservation.ids;
  StoreLinks& links = pool_.store_links();
  if (data.size() < min_object_bytes ||
      std::ranges::count_if(stores, [&](const Endpoint& store) { return !links.PrepareLink(store); }) > 0) {
    return std::nullopt;
  }
  const ObjectId object{volume_, generation, first_sequence + reservation.used_count++,
                        MakeCodedPlacement(placement_group, stores.size() - kParityFragmentCount, data.size())};
  Result<std::vector<Buffer>> fragments = EncodeForMembers(object, data);
  if (!fragments.ok()) {
    return std::nullopt;
  }
  // No server sees all fragments, so wrong parity would show only after the loss of a store.
  if (const Status status = VerifyParity(object, *fragments); !status.ok()) {
    LogWarning("this host has computed wrong parity, so it writes through the gateway; check its memory: {}", status);
    RecordFailure();
    return std::nullopt;
  }
  for (size_t index = 0; index < stores.size(); ++index) {
    links.SendUpload(stores[index], {GetStoredId(object, index), std::move((*fragments)[index])});
  }
  pool_.runtime().metrics().GetValue("client_direct_written_bytes_total") += data.size();
  return ObjectRange{object, 0, static_cast<uint32_t>(data.size())};
}

void DirectWriter::RecordFailure() {
  ++pool_.runtime().metrics().GetValue("client_direct_write_failures_total");
  cooldown_.RecordFailure(pool_.runtime().Now(), pool_.upload_window().EstimateDrainTime());
  reservations_.clear();
  // The group stays, because its handshakes would add to an overload. The gateway replaces one with a failed store.
  pool_.store_links().RequireProbes();
}

void DirectWriter::DropUnusableReservations() {
  const TimePoint now = pool_.runtime().Now();
  std::erase_if(reservations_, [&](const Reservation& reservation) {
    return reservation.used_count >= kObjectsPerUploadReservation || reservation.gateway != pool_.current_address() ||
           now > reservation.request_time + kMaxReservationAge;
  });
}

void DirectWriter::RenewReservations(size_t write_bytes) {
  const TimePoint now = pool_.runtime().Now();
  if (now > std::exchange(last_write_time_, now) + StoreLinks::kUploadIdleTimeout) {
    stream_bytes_ = 0;
    connected_group_ = {};
  }
  stream_bytes_ += write_bytes;
  group_bytes_ += write_bytes;
  DropUnusableReservations();
  const bool is_due = reservations_.empty() || reservations_.back().used_count >= kObjectsPerUploadReservation / 4 ||
                      now > reservations_.back().request_time + kRenewalAge;
  if (is_due && request_.size() == 0 && stream_bytes_ >= pool_.options().direct_path.min_stream_bytes) {
    if (group_bytes_ >= kGroupRotationBytes) {
      group_bytes_ = 0;
      connected_group_ = {};
    }
    // A write does not wait for the handshakes of a whole group.
    wait_deadline_ = connected_group_ ? now + std::max(kMinReservationWait, pool_.store_links().GetPeakLatency()) : now;
    request_.Spawn(RequestReservation());
  }
}

Task<> DirectWriter::RequestReservation() {
  const absl::Cleanup notify = [this] { request_ended_.NotifyAll(); };
  Reservation reservation{.gateway = pool_.current_address(), .request_time = pool_.runtime().Now()};
  const ReserveUploadsRequest request{volume_, connected_group_, pool_.store_links().GetRevocationCount()};
  Result<UploadReservation> ids = co_await pool_.rpc_client().Call(reservation.gateway, request, kMaxReservationAge);
  if (!ids.ok() || ids->stores.size() <= kParityFragmentCount || ids->stores.size() > kMaxMemberCount) {
    co_return cooldown_.RecordFailure(pool_.runtime().Now());
  }
  pool_.store_links().RecordGatewayLatency(pool_.runtime().Now() - reservation.request_time);
  for (const Endpoint& store : ids->stores) {
    pool_.store_links().PrepareLink(store);
  }
  // A small cluster changes the group often, and the new one may have one more store.
  for (const Endpoint& store : ids->stores) co_await pool_.store_links().WaitForLink(store, wait_deadline_);
  connected_group_ = ids->placement_group;
  reservation.ids = *std::move(ids);
  reservations_.push_back(std::move(reservation));
}

}  // namespace rowan
