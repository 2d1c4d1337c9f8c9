#include "client/verification_watcher.h"

#include <set>

#include "base/log.h"
#include "client/state_file.h"
#include "rpc/schema/map_verification.h"

namespace rowan {
namespace {

// Its value is true while the caches have only bytes from verified maps.
constexpr char kStatePath[] = "verified-cache";
constexpr Duration kPollInterval = 1s;
constexpr Duration kPollTimeout = 2s;
constexpr Duration kDiscardRetryDelay = 30s;

// Adds the sites that have verified their maps to `verified_sites`. Returns whether any has answered that it has not.
Task<bool> PollSites(ServerPool& sites, std::set<Address>& verified_sites) {
  std::set<Address> addresses(sites.near_addresses().begin(), sites.near_addresses().end());
  addresses.insert(sites.current_address());
  bool has_unverified_site = false;
  for (const Address& address : addresses) {
    if (verified_sites.contains(address) || (address != sites.current_address() && sites.IsAvoided(address))) continue;
    const Result<bool> is_verified = co_await sites.rpc_client().Call(address, AreMapsVerifiedRequest{}, kPollTimeout);
    if (is_verified.ok() && *is_verified) verified_sites.insert(address);
    has_unverified_site |= is_verified.ok() && !*is_verified;
  }
  co_return has_unverified_site;
}

}  // namespace

Task<> WatchMapVerification(ServerPool& sites, bool has_earlier_content, std::function<Task<Status>()> discard_caches) {
  Runtime& runtime = sites.runtime();
  StateFile state(runtime, kStatePath);
  bool is_saved_as_verified = co_await state.Load<bool>();
  bool needs_discard = has_earlier_content && !is_saved_as_verified;
  std::set<Address> verified_sites;
  for (;; co_await runtime.Sleep(kPollInterval)) {
    // A mount that has started without a site does not know the feature version.
    if (sites.feature_version() < kFeatureVersion4) {
      needs_discard |= !is_saved_as_verified;
      continue;
    }
    if (co_await PollSites(sites, verified_sites)) {
      needs_discard = true;
      if (std::exchange(is_saved_as_verified, false)) co_await state.Save(false);
      continue;
    }
    if (!verified_sites.contains(sites.current_address())) continue;
    if (needs_discard) {
      if (const Status status = co_await discard_caches(); !status.ok()) {
        LogWarning("cannot discard what was cached from unverified site maps: {}", status);
        co_await runtime.Sleep(kDiscardRetryDelay);
        continue;
      }
      LogInfo("discarded what was cached from unverified site maps");
      needs_discard = false;
    }
    if (!std::exchange(is_saved_as_verified, true)) co_await state.Save(true);
  }
}

}  // namespace rowan
