// The object ids that a gateway has reserved for hosts' uploads (rpc/schema/direct_path.h). Each can be claimed once,
// so no object is written twice (I1). It is thread-safe, because a host may move to another worker.
#pragma once

#include <bitset>
#include <map>
#include <mutex>
#include <tuple>

#include "commit/attachment.h"
#include "rpc/schema/direct_path.h"

namespace rowan {

class UploadTable {
 public:
  // `first` stands for kObjectsPerUploadReservation ids. kOverloaded if the table is full.
  Status AddReservation(Attachment::ObjectReservation first, std::string client_name);
  void RemoveReservation(const ObjectId& first);
  // Lets the watermarks advance at once.
  void RemoveAllReservations();
  // Null unless `object` is reserved for `client_name` and has not been claimed. The result holds back the watermark.
  Attachment::ObjectReservation ClaimObject(const ObjectId& object, const std::string& client_name);

 private:
  struct Entry {
    Attachment::ObjectReservation first;
    std::string client_name;
    std::bitset<kObjectsPerUploadReservation> is_claimed;
  };
  using Key = std::tuple<VolumeId, Generation, uint64_t>;

  static Key GetKey(const ObjectId& object) { return {object.volume, object.generation, object.sequence}; }

  std::mutex mutex_;  // Guards `entries_`.
  // By the first id, in descending order.
  std::map<Key, Entry, std::greater<>> entries_;
};

}  // namespace rowan
