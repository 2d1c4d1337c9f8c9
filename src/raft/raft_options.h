#pragma once

#include "base/units.h"
#include "runtime/key_value_store.h"

namespace rowan {

struct RaftOptions {
  Duration heartbeat_interval = 100ms;
  // A follower campaigns after a silence of between 1 and 2 times this value.
  Duration election_timeout = 500ms;
  KeyValueStoreOptions store;
};

}  // namespace rowan
