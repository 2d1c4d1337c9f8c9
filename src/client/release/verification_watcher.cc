#include "client/release/verification_watcher.h"

#include <set>

#include "base/log.h"
#include "client/state/state_file.h"
#include "rpc/schema/map_verification.h"

namespace rowan {
namespace {

// Its value is true while the caches have only bytes from verified maps.
constexpr char kStatePath[] = "verified-cache";
constexpr Duration kPollInterval = 1s;
constexpr Duration kPollTimeout = 2s;
constexpr Duration kDiscardRetryDelay = 30s;

struct PollResult {
  bool has_unverified_site = false;
  TimePoint unverified_answer_time = TimePoint::min();  // No polled site has answered from unverified maps since then.
};

// Adds the sites that have verified their maps to `verified_sites`.
Task<PollResult> PollSites(ServerPool& sites, std::set<Address>& verified_sites) {
  std::set<Address> addresses(sites.near_addresses().begin(), sites.near_addresses().end());
  addresses.insert(sites.current_address());
  PollResult result;
  for (const Address& address : addresses) {
    if (verified_sites.contains(address) || (address != sites.current_address() && sites.IsAvoided(address))) continue;
    const auto status = co_await sites.rpc_client().Call(address, AreMapsVerifiedRequest{}, kPollTimeout);
    if (!status.ok()) continue;
    if (status->is_verified) verified_sites.insert(address);
    result.has_unverified_site |= !status->is_verified;
    if (const std::optional<Duration> age = status->unverified_answer_age) {
      result.unverified_answer_time = std::max(result.unverified_answer_time, sites.runtime().Now() - *age);
    }
  }
  co_return result;
}

}  // namespace

Task<> WatchMapVerification(ServerPool& sites, bool has_earlier_content, std::function<Task<Status>()> discard_caches) {
  Runtime& runtime = sites.runtime();
  TimePoint discard_time = runtime.Now();
  StateFile state(runtime, kStatePath);
  bool is_saved_as_verified = co_await state.Load<bool>();
  bool needs_discard = has_earlier_content && !is_saved_as_verified;
  std::set<Address> verified_sites;
  for (;; co_await runtime.Sleep(kPollInterval)) {
    // The feature version can be 10 s old, and is unknown to a mount that has started without a site. So the sites are
    // asked all the same, and one of release 0.3 answers with an error.
    if (sites.feature_version() < kFeatureVersion4) needs_discard |= !is_saved_as_verified;
    const PollResult poll = co_await PollSites(sites, verified_sites);
    // The comparison of a site may have ended between this host's reads and its first successful poll.
    if (poll.has_unverified_site || poll.unverified_answer_time >= discard_time) {
      needs_discard = true;
      if (std::exchange(is_saved_as_verified, false)) co_await state.Save(false);
    }
    if (poll.has_unverified_site || !verified_sites.contains(sites.current_address())) continue;
    if (needs_discard) {
      discard_time = runtime.Now();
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
