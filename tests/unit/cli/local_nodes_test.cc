#include "cli/cluster/local_nodes.h"

#include <gtest/gtest.h>

#include <set>

namespace rowan {
namespace {

// A released port stands for a node that is stopped, and will listen on it again.
TEST(PortReservationTest, LaterReservationsAvoidReleasedPorts) {
  std::set<Address> addresses;
  for (int count = 0; count < 800; ++count) {
    const Result<Address> address = PortReservation().ReserveAddress();
    ASSERT_TRUE(address.ok());
    ASSERT_TRUE(addresses.insert(*address).second) << *address;
  }
}

}  // namespace
}  // namespace rowan
