// Sends a shard's leader the validations, commits and renewals of many gateways, without payload, and checks every
// answer. tools/benchmarks/leader.py runs it.
// Usage: leader_benchmark ADMIN_CONFIG GROUP VOLUME_ID THREAD_COUNT GATEWAY_COUNT FILE_COUNT
// Each line of the input is a Phase in JSON, and is answered by a line of results. The first phase creates the files.
#include <sys/stat.h>

#include <atomic>
#include <cmath>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "bench/latency_histogram.h"
#include "node/client_config.h"
#include "rpc/group_client.h"
#include "rpc/schema/shard.h"
#include "runtime/cross_loop.h"
#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr size_t kSessionsPerGateway = 53;
constexpr size_t kFilesPerDirectory = 1000;
constexpr uint32_t kBlockBytes = 4096;
constexpr Duration kTimeout = 30s;

struct Phase {
  double seconds = 0;
  double query_rate = 0;  // Offered, per second. A gateway waits for each response, so the result can be lower.
  double mutation_rate = 0;
  size_t query_batch = 0;
  size_t commit_batch = 0;
  std::string mutations;  // Cycled. c: create, f: first write with close, w: overwrite.
  double skew = 1;        // A file's index is FILE_COUNT * u^skew, for a uniform u.
  bool shares_directory = false;
  bool holds_leases = false;
};

Phase ParsePhase(const std::string& text) {
  const nlohmann::json json = nlohmann::json::parse(text);
  return {json["seconds"],   json["query_rate"], json["mutation_rate"],    json["query_batch"], json["commit_batch"],
          json["mutations"], json["skew"],       json["shares_directory"], json["holds_leases"]};
}

// Only the gateway with the index `index % GATEWAY_COUNT` writes it, so its object sequence only grows.
struct File {
  InodeId directory;
  InodeId inode;
  std::atomic<uint64_t> acknowledged_sequence = 0;
};

struct Workload {
  GroupId group;
  VolumeId volume;
  std::vector<Address> members;
  size_t gateway_count = 0;
  std::vector<File> files;
};

struct Results {
  void Merge(const Results& other) {
    query_count += other.query_count;
    lease_count += other.lease_count;
    mutation_count += other.mutation_count;
    query_latencies.Merge(other.query_latencies);
    commit_latencies.Merge(other.commit_latencies);
  }

  uint64_t query_count = 0;
  uint64_t lease_count = 0;
  uint64_t mutation_count = 0;
  LatencyHistogram query_latencies;
  LatencyHistogram commit_latencies;
};

std::string MakeFileName(uint64_t index) { return fmt::format("shot_beauty.{:09}.exr", index); }

class Gateway {
 public:
  Gateway(Runtime& runtime, Workload& workload, size_t index)
      : runtime_(runtime), workload_(workload), index_(index), next_file_index_(index), random_(index) {}

  Task<Status> RunPhase(const Phase& phase, Results& results) {
    if (sessions_.empty()) co_return co_await CreateFiles(results);
    TaskGroup lease_tasks;
    if (phase.holds_leases) {
      lease_tasks.Spawn(RenewLeases());
      lease_tasks.Spawn(AcknowledgeRevocations());
    }
    std::vector<Task<Status>> streams;
    // As in a real gateway, two validations can be in flight.
    for (int count = 0; count < 2; ++count) {
      streams.push_back(RunBatches(phase, phase.query_rate / 2 / phase.query_batch, &Gateway::Validate, results));
    }
    streams.push_back(RunBatches(phase, phase.mutation_rate / phase.commit_batch, &Gateway::Commit, results));
    for (const Status& status : co_await RunAll(std::move(streams))) ROWAN_CO_RETURN_IF_ERROR(status);
    const LeaseSync close{LeaseSyncKind::kClose, std::exchange(holder_, {})};
    if (close.holder) std::ignore = co_await SyncLeases(close);
    co_return Status();
  }

 private:
  struct NewFile {
    uint64_t index = 0;
    InodeId inode;
  };

  CommitRequest MakeCommit() { return {workload_.group, node_, generation_, ++object_sequence_}; }

  void AddMutation(CommitRequest& request, Operation operation) {
    auto& [session, sequence] = sessions_[next_session_index_++ % sessions_.size()];
    Mutation mutation{workload_.volume, {}, session, ++sequence, 0, std::move(operation)};
    mutation.lowest_unfinished_sequence = sequence - request.mutations.size() / sessions_.size();
    request.mutations.push_back(std::move(mutation));
  }

  Task<Result<CommitResponse>> SendCommit(const CommitRequest& request) {
    ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse response, co_await leader_.Call(request, kTimeout));
    std::vector<Task<Status>> retries;
    retries.reserve(response.deferred.size());
    for (const DeferredMutations& deferred : response.deferred) {
      retries.push_back(ResendMutations(request, deferred.indexes, response));
    }
    for (const Status& status : co_await RunAll(std::move(retries))) ROWAN_CO_RETURN_IF_ERROR(status);
    for (const auto& result : response.mutation_results) ROWAN_CO_RETURN_IF_ERROR(result);
    co_return response;
  }

  // For the mutations that have waited for a lease.
  Task<Status> ResendMutations(const CommitRequest& request, const std::vector<uint32_t>& indexes,
                               CommitResponse& response) {
    CommitRequest retry{request.group, request.node, request.generation, request.object_watermark};
    for (const uint32_t index : indexes) retry.mutations.push_back(request.mutations[index]);
    ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse retry_response, co_await SendCommit(retry));
    for (size_t offset = 0; offset < indexes.size(); ++offset) {
      response.mutation_results[indexes[offset]] = std::move(retry_response.mutation_results[offset]);
    }
    co_return Status();
  }

  Task<Status> CreateFiles(Results& results) {
    ROWAN_CO_ASSIGN_OR_RETURN(const AttachResponse attachment,
                              co_await leader_.Call(AttachRequest{workload_.group, node_}, kTimeout));
    generation_ = attachment.generation;
    CommitRequest request = MakeCommit();
    request.mutations.assign(kSessionsPerGateway,
                             {.volume = workload_.volume, .operation = OpenSession{"host", {}, true}});
    ROWAN_CO_ASSIGN_OR_RETURN(const CommitResponse response, co_await SendCommit(request));
    for (const auto& result : response.mutation_results) sessions_.emplace_back(result->session, 0);
    renewals_.Spawn(RenewSessions());
    const Phase phase{.commit_batch = 64, .mutations = "cf"};
    while ((open_files_.empty() ? next_file_index_ : open_files_.front().index) < workload_.files.size()) {
      ROWAN_CO_RETURN_IF_ERROR(co_await Commit(phase, results));
    }
    co_return Status();
  }

  Task<> RenewSessions() {
    constexpr size_t kRoundsPerReport = 5;
    Version version;
    for (size_t round = 0;; ++round) {
      co_await runtime_.Sleep(500ms + runtime_.GetRandomDuration(1s));
      RenewRequest request{workload_.group, node_, generation_};
      for (size_t index = round % kRoundsPerReport; index < sessions_.size(); index += kRoundsPerReport) {
        request.session_reports.push_back({workload_.volume, sessions_[index].first, version});
      }
      const Result<RenewResponse> response = co_await leader_.Call(request, kTimeout);
      if (response.ok() && response->session_results[0].ok()) version = *response->session_results[0];
    }
  }

  Task<Result<LeaseUpdate>> SyncLeases(LeaseSync sync) {
    co_return co_await leader_.Call(SyncShardLeasesRequest{workload_.group, sync}, kTimeout);
  }

  Task<> RenewLeases() {
    for (;; co_await runtime_.Sleep(kLeaseDuration / 4)) {
      const Result<LeaseUpdate> update = co_await SyncLeases({LeaseSyncKind::kRenew, holder_, revocation_count_});
      if (update.ok() && std::exchange(holder_, update->holder) != update->holder) revocation_count_ = 0;
    }
  }

  Task<> AcknowledgeRevocations() {
    while (true) {
      const Result<LeaseUpdate> update = co_await SyncLeases({LeaseSyncKind::kWatch, holder_, revocation_count_});
      if (!update.ok() || update->holder != holder_) {
        co_await runtime_.Sleep(50ms);
        continue;
      }
      revocation_count_ = update->revocation_count;
      std::ignore = co_await SyncLeases({LeaseSyncKind::kAcknowledge, holder_, revocation_count_});
    }
  }

  // `batch_rate` is that of all gateways.
  Task<Status> RunBatches(const Phase& phase, double batch_rate, Task<Status> (Gateway::*send)(const Phase&, Results&),
                          Results& results) {
    if (batch_rate == 0) co_return Status();
    const Duration interval(static_cast<int64_t>(1e9 * workload_.gateway_count / batch_rate));
    const TimePoint end_time = runtime_.Now() + Duration(static_cast<int64_t>(1e9 * phase.seconds));
    for (TimePoint time = runtime_.Now() + runtime_.GetRandomDuration(interval);
         std::max(time, runtime_.Now()) < end_time; time += interval) {
      if (time > runtime_.Now()) co_await runtime_.Sleep(time - runtime_.Now());
      ROWAN_CO_RETURN_IF_ERROR(co_await (this->*send)(phase, results));
    }
    co_return Status();
  }

  uint64_t DrawFileIndex(const Phase& phase, size_t file_count) {
    return file_count * std::pow(std::uniform_real_distribution<>()(random_), phase.skew);
  }

  Task<Status> CreateDirectory() {
    CommitRequest request = MakeCommit();
    AddMutation(request, CreateInode{kRootInode, fmt::format("shot{}", next_file_index_), S_IFDIR | 0755});
    ROWAN_CO_ASSIGN_OR_RETURN(const CommitResponse response, co_await SendCommit(request));
    directory_ = response.mutation_results[0]->attributes->inode;
    remaining_entry_count_ = kFilesPerDirectory;
    co_return Status();
  }

  Task<Status> Commit(const Phase& phase, Results& results) {
    if (remaining_entry_count_ <= 0 && !phase.shares_directory) ROWAN_CO_RETURN_IF_ERROR(co_await CreateDirectory());
    std::vector<File>& files = workload_.files;
    CommitRequest request = MakeCommit();
    const ObjectId object{workload_.volume, generation_, object_sequence_, PlacementGroupId(1)};
    std::vector<uint64_t> file_indexes;
    const auto add_write = [&](uint64_t file_index, InodeId inode) {
      const uint32_t object_offset = request.mutations.size() * kBlockBytes;
      const uint32_t object_size = phase.commit_batch * kBlockBytes;
      WriteData write{inode, 0, false, {{object, object_offset, kBlockBytes}, object_size}};
      write.closes_file = true;
      AddMutation(request, write);
      file_indexes.push_back(file_index);
    };
    while (request.mutations.size() < phase.commit_batch) {
      const char kind = phase.mutations[next_kind_index_++ % phase.mutations.size()];
      if (kind == 'w') {
        const size_t gateway_count = workload_.gateway_count;
        const uint64_t file_index = DrawFileIndex(phase, files.size() / gateway_count) * gateway_count + index_;
        add_write(file_index, files[file_index].inode);
      } else if (kind == 'f' && !open_files_.empty()) {
        add_write(open_files_.front().index, open_files_.front().inode);
        open_files_.pop_front();
      } else {
        CreateInode create{phase.shares_directory ? kRootInode : directory_, MakeFileName(next_file_index_),
                           S_IFREG | 0644};
        create.is_open_for_writing = phase.mutations.find('f') != std::string::npos;
        AddMutation(request, create);
        file_indexes.push_back(std::exchange(next_file_index_, next_file_index_ + workload_.gateway_count));
        --remaining_entry_count_;
      }
    }
    const TimePoint start_time = runtime_.Now();
    ROWAN_CO_ASSIGN_OR_RETURN(const CommitResponse response, co_await SendCommit(request));
    results.commit_latencies.Record(runtime_.Now() - start_time);
    results.mutation_count += file_indexes.size();
    for (size_t index = 0; index < file_indexes.size(); ++index) {
      File* file = file_indexes[index] < files.size() ? &files[file_indexes[index]] : nullptr;
      if (const auto* create = std::get_if<CreateInode>(&request.mutations[index].operation)) {
        const InodeId inode = response.mutation_results[index]->attributes->inode;
        if (create->is_open_for_writing) open_files_.push_back({file_indexes[index], inode});
        if (file != nullptr) std::tie(file->directory, file->inode) = std::pair(create->directory, inode);
      } else if (file != nullptr) {
        file->acknowledged_sequence = object.sequence;
      }
    }
    co_return Status();
  }

  // A quarter of the queries are lookups, and the others ask for extents.
  Task<Status> Validate(const Phase& phase, Results& results) {
    ValidateRequest request{workload_.group, {}, holder_};
    request.queries.reserve(phase.query_batch);
    std::vector<uint64_t> file_indexes(phase.query_batch);
    for (uint64_t& index : file_indexes) {
      index = DrawFileIndex(phase, workload_.files.size());
      __builtin_prefetch(&workload_.files[index]);
    }
    std::vector<uint64_t> min_sequences;
    for (const uint64_t index : file_indexes) {
      const File& file = workload_.files[index];
      min_sequences.push_back(file.acknowledged_sequence);
      request.queries.push_back({{workload_.volume},
                                 {},
                                 min_sequences.size() % 4 == 0
                                     ? Query(MakePathLookup(file.directory, MakeFileName(index)))
                                     : GetExtentsQuery{file.inode, {0, kBlockBytes}}});
    }
    const TimePoint start_time = runtime_.Now();
    ROWAN_CO_ASSIGN_OR_RETURN(const ValidateResponse response, co_await leader_.Call(request, kTimeout));
    results.query_latencies.Record(runtime_.Now() - start_time);
    results.query_count += file_indexes.size();
    for (size_t index = 0; index < file_indexes.size(); ++index) {
      const VersionedAnswer& answer = response.answers.at(index);
      ROWAN_CO_RETURN_IF_ERROR(answer.answer);
      results.lease_count += answer.lease && answer.lease->holder;
      if (!IsAnswerRight(*answer.answer, workload_.files[file_indexes[index]], min_sequences[index])) {
        co_return MakeError(ErrorCode::kCorrupt, "the answer about file {} at version {} is wrong or stale",
                            file_indexes[index], answer.version);
      }
    }
    co_return Status();
  }

  static bool IsAnswerRight(const Answer& answer, const File& file, uint64_t min_sequence) {
    if (const auto* attributes = std::get_if<Attributes>(&answer)) {
      return attributes->inode == file.inode && attributes->size == kBlockBytes;
    }
    const auto& map = std::get<ExtentMap>(answer);
    return map.file_size == kBlockBytes && map.extents.size() == 1 &&
           map.extents[0].source.object.sequence >= min_sequence;
  }

  Runtime& runtime_;
  Workload& workload_;
  const size_t index_;
  const NodeId node_{1000 + index_};
  RpcClient rpc_client_{runtime_};
  GroupClient leader_{rpc_client_, workload_.group, workload_.members};
  Generation generation_;
  uint64_t object_sequence_ = 0;
  std::vector<std::pair<SessionId, uint64_t>> sessions_;  // Each with its last sequence.
  size_t next_session_index_ = 0;
  size_t next_kind_index_ = 0;
  uint64_t next_file_index_;
  InodeId directory_;
  int64_t remaining_entry_count_ = 0;
  std::deque<NewFile> open_files_;
  LeaseHolderId holder_;
  uint64_t revocation_count_ = 0;
  std::mt19937_64 random_;
  TaskGroup renewals_;
};

// The gateways of one thread.
struct Driver {
  Task<Result<Results>> RunPhase(Phase phase) {
    Results results;
    std::vector<Task<Status>> runs;
    for (Gateway& gateway : gateways) runs.push_back(gateway.RunPhase(phase, results));
    for (const Status& status : co_await RunAll(std::move(runs))) ROWAN_CO_RETURN_IF_ERROR(status);
    co_return results;
  }

  std::deque<Gateway> gateways;
};

nlohmann::json DescribeLatencies(const LatencyHistogram& latencies) {
  return {1e3 * ConvertToSeconds(latencies.GetPercentile(50)), 1e3 * ConvertToSeconds(latencies.GetPercentile(99)),
          1e3 * ConvertToSeconds(latencies.maximum())};
}

Task<Status> RunBenchmark(Runtime& runtime, Workload& workload, size_t thread_count) {
  std::vector<std::unique_ptr<LoopOwner<Driver>>> drivers;
  for (size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    const auto create = [&workload, thread_index, thread_count](Runtime& loop) {
      auto driver = std::make_unique<Driver>();
      for (size_t index = thread_index; index < workload.gateway_count; index += thread_count) {
        driver->gateways.emplace_back(loop, workload, index);
      }
      return driver;
    };
    ROWAN_CO_ASSIGN_OR_RETURN(drivers.emplace_back(), LoopOwner<Driver>::Start(runtime, "driver", create));
  }
  for (std::string line; std::getline(std::cin, line);) {
    const auto run_phase = [phase = ParsePhase(line)](Driver& driver) { return driver.RunPhase(phase); };
    std::vector<Task<Result<Results>>> runs;
    runs.reserve(drivers.size());
    for (const auto& driver : drivers) runs.push_back(driver->remote().Call(runtime, run_phase));
    Results total;
    for (const Result<Results>& results : co_await RunAll(std::move(runs))) {
      ROWAN_CO_RETURN_IF_ERROR(results);
      total.Merge(*results);
    }
    std::cout << nlohmann::json{{"query_count", total.query_count},
                                {"lease_count", total.lease_count},
                                {"mutation_count", total.mutation_count},
                                {"query_milliseconds", DescribeLatencies(total.query_latencies)},
                                {"commit_milliseconds", DescribeLatencies(total.commit_latencies)}}
              << '\n'
              << std::flush;
  }
  co_return Status();
}

}  // namespace
}  // namespace rowan

int main(int argc, char** argv) {
  using namespace rowan;
  if (argc != 7) {
    fmt::print(stderr, "usage: leader_benchmark ADMIN_CONFIG GROUP VOLUME_ID THREAD_COUNT GATEWAY_COUNT FILE_COUNT\n");
    return 2;
  }
  const ClientConfig config = *LoadClientConfig(argv[1]);
  Workload workload{GroupId(std::stoull(argv[2])),
                    VolumeId(std::stoull(argv[3], nullptr, 16)),
                    {},
                    std::stoull(argv[5]),
                    std::vector<File>(std::stoull(argv[6]))};
  for (const Endpoint& member : config.catalog) workload.members.push_back(member.address);
  const std::unique_ptr<PosixRuntime> runtime = *PosixRuntime::Create({.tls = config.tls});
  const Status status = runtime->Run(RunBenchmark(*runtime, workload, std::stoull(argv[4])));
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
