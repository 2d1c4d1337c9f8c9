// Counts and times the client requests of a gateway or site, at two clock reads and four lookups per request.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include "cluster/request_sampler.h"
#include "rpc/rpc_server.h"
#include "rpc/schema/cache_group.h"
#include "rpc/schema/direct_path.h"
#include "rpc/schema/load.h"
#include "rpc/schema/prefetch.h"
#include "rpc/schema/release_read.h"

namespace rowan {

// Adds the counts of `part`, another loop's report, to `sum`.
void AddLoadReport(const LoadReport& part, LoadReport& sum);

class LoadMeter {
 public:
  static constexpr size_t kMaxKeyCount = 16384;

  struct Sample {
    LoadKind kind = LoadKind::kRead;
    VolumeId volume;
    uint64_t byte_count = 0;
    uint32_t user_id = current_task_user_id;
    Version snapshot;
    InodeId inode;  // Only for the RequestSampler. It may be unset.
  };

  explicit LoadMeter(Runtime& runtime);

  // Like RpcServer::Register, but each call of `handler` is recorded.
  template <typename Request, typename Service>
  void RegisterMetered(RpcServer& server, Service* service,
                       Task<Result<typename Request::Response>> (Service::*handler)(const PeerIdentity&, Request)) {
    server.Register<Request>([this, service, handler](const PeerIdentity& peer, Request request) {
      const Sample sample = Describe(request);
      return Measure(peer, sample, (service->*handler)(peer, std::move(request)));
    });
  }

  void Record(const PeerIdentity& peer, const Sample& sample, ErrorCode outcome, Duration latency);
  LoadReport CreateReport() const;
  std::vector<RequestSample> ListSamples(Duration duration) const {
    return sampler_.ListSamples(runtime_.Now() - std::clamp(duration, Duration::zero(), kMaxSampledDuration));
  }
  uint64_t CountReadsAndWrites() const { return total_.read_count + total_.write_count; }
  // The metered requests in progress.
  const size_t& active_request_count() const { return active_request_count_; }

 private:
  // With fewer requests in progress, each wake-up delays a large share of them, and polling pays.
  static constexpr size_t kMinLoadedRequestCount = 16;
  // The queue of a single link is no load: its rate follows the latency, and nobody else needs the cores
  // (journal/nbd-threads.md). So this many of the requests must be of other links.
  static constexpr size_t kMinOtherLinkRequestCount = 4;

  static Sample Describe(const ReadRequest& request) {
    return {.volume = request.view.volume, .snapshot = request.view.snapshot, .inode = request.inode};
  }
  static Sample Describe(const PlanReadRequest& request) { return Describe(request.read); }
  static Sample Describe(const ReadProvenPagesRequest& request) {
    return {.volume = request.block.volume, .snapshot = request.snapshot, .inode = request.block.inode};
  }
  static Sample Describe(const PrefetchRequest& request) { return Describe(request.ToReadRequest()); }
  static Sample Describe(const ReadReleaseRequest& request) { return Describe(request.ToReadRequest()); }
  static Sample Describe(const QueryRequest& request);
  static Sample Describe(const MutateRequest& request);

  template <typename Response>
  Task<Result<Response>> Measure(const PeerIdentity& peer, Sample sample, Task<Result<Response>> call) {
    const TimePoint start_time = runtime_.Now();
    if (main_link_request_count_ == 0) main_link_peer_ = &peer;
    const size_t main_link_count = &peer == main_link_peer_ ? 1 : 0;
    main_link_request_count_ += main_link_count;
    if (++active_request_count_ >=
        std::max(kMinLoadedRequestCount, main_link_request_count_ + kMinOtherLinkRequestCount)) {
      runtime_.RaiseLoadLevel(Runtime::kMaxLoadLevel, start_time);
    }
    const absl::Cleanup end_request = [this, main_link_count] {
      --active_request_count_;
      main_link_request_count_ -= main_link_count;
    };
    const auto record = [&](Result<Response>& response) -> Result<Response>&& {
      if constexpr (requires { response->data; }) {
        sample.byte_count = response.ok() ? response->data.size() : 0;
      } else if constexpr (std::is_same_v<Response, PlanReadResponse>) {
        sample.byte_count = response.ok() ? response->GetDataSize() : 0;
      }
      const TimePoint now = runtime_.Now();
      Record(peer, sample, response.code(), now - start_time);
      if (response.ok() && sample.inode) {
        sampler_.Record({{{sample.volume, sample.snapshot}, sample.inode}, sample.kind, sample.byte_count}, now);
      }
      return std::move(response);
    };
    co_return record(co_await ByReference(std::move(call)));
  }

  Runtime& runtime_;
  TimePoint start_time_;
  size_t active_request_count_ = 0;
  // Identifies one link with requests in progress, and counts them. It is never dereferenced.
  const PeerIdentity* main_link_peer_ = nullptr;
  size_t main_link_request_count_ = 0;
  LoadCounters total_;
  std::vector<LatencyCounts> latencies_;
  absl::flat_hash_map<VolumeId, LoadCounters> volumes_;
  absl::flat_hash_map<std::string, LoadCounters> clients_;
  absl::flat_hash_map<std::string, std::map<uint32_t, LoadCounters>> hosts_;
  size_t host_user_count_ = 0;
  uint64_t host_reset_count_ = 0;
  RequestSampler sampler_;
};

}  // namespace rowan
