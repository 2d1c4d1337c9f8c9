// A host's end of direct writes to one volume (rpc/schema/direct_path.h). Object ids and links are prepared in the
// background, and until they are ready the data goes through the gateway. Only a write that resumes a stream waits,
// briefly, for a new reservation.
#pragma once

#include <deque>

#include "client/connection/server_pool.h"
#include "runtime/synchronization.h"

namespace rowan {

class DirectWriter {
 public:
  DirectWriter(ServerPool& pool, VolumeId volume) : pool_(pool), volume_(volume) {}

  // Call it once for each write, before TryUpload. Returns whether to call WaitForReservation in between.
  bool PrepareUpload(size_t write_bytes);
  // A burst of buffered writes is shorter than the round trip for a reservation, so all of it would pass the gateway.
  Task<> WaitForReservation();
  // Starts to upload `data`, if it can, and returns MutateRequest::uploaded_range for the pool's current gateway.
  std::optional<ObjectRange> TryUpload(const BufferList& data);
  // The gateway could not claim an upload.
  void RecordFailure();
  // Whether the last large writes had a reservation, and the next are expected to have one.
  bool IsActive() const { return connected_group_ && MayUpload(kMaxIoBytes); }

 private:
  struct Reservation {
    UploadReservation ids;
    Address gateway;
    TimePoint request_time;
    uint32_t used_count = 0;
  };

  // Requests the next reservation in time.
  void RenewReservations(size_t write_bytes);
  void DropUnusableReservations();
  bool MayUpload(size_t write_bytes) const;
  Task<> RequestReservation();

  ServerPool& pool_;
  const VolumeId volume_;
  std::deque<Reservation> reservations_;
  // Of the large writes since the last pause between them.
  uint64_t stream_bytes_ = 0;
  TimePoint last_write_time_;
  PlacementGroupId connected_group_;
  // Written since `connected_group_` was chosen.
  uint64_t group_bytes_ = 0;
  Cooldown cooldown_;
  TimePoint wait_deadline_;  // For the request in progress.
  WaitQueue request_ended_;
  TaskGroup request_;
};

}  // namespace rowan
