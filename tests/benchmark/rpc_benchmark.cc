// Measures RPC calls per second and CPU time per call, between two threads over mutual TLS on the loopback interface.
// Usage: rpc_benchmark PORT CONCURRENCY RESPONSE_BYTES SECONDS
#include <absl/strings/numbers.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <thread>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/certificates.h"
#include "runtime/posix_runtime.h"

namespace rowan {
namespace {

struct FetchResponse {
  uint64_t offset = 0;
  Buffer data;
};

struct FetchRequest {
  static constexpr Method kMethod{1, "Fetch", Role::kClient};
  using Response = FetchResponse;
  uint64_t volume = 0;
  uint64_t inode = 0;
  uint64_t offset = 0;
};

struct Benchmark {
  Address address;
  size_t concurrency = 0;
  size_t response_bytes = 0;
  size_t seconds = 0;
  uint64_t call_count = 0;
  std::atomic<bool> is_finished = false;
};

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

TlsFiles WriteTlsFiles(const std::filesystem::path& directory) {
  const TlsCredentials authority = *CreateCertificateAuthority("benchmark", 1h);
  const TlsCredentials node = *IssueCertificate(authority, "node", Role::kServer, 1h);
  const TlsFiles files{directory / "ca.pem", directory / "node.pem", directory / "node.key"};
  std::filesystem::create_directory(directory);
  std::ofstream(files.ca_certificate) << authority.certificate_pem;
  std::ofstream(files.certificate) << node.certificate_pem;
  std::ofstream(files.private_key) << node.private_key_pem;
  return files;
}

Task<Result<FetchResponse>> HandleFetch(const Buffer& data, const PeerIdentity&, FetchRequest request) {
  co_return FetchResponse{request.offset, data};
}

Task<> Serve(Runtime& runtime, Benchmark& benchmark) {
  RpcServer server(runtime);
  server.Register<FetchRequest>(std::bind_front(HandleFetch, Buffer::AllocateZeroed(benchmark.response_bytes)));
  ROWAN_CHECK(server.Listen(benchmark.address).ok());
  while (!benchmark.is_finished) co_await runtime.Sleep(50ms);
}

Task<> CallRepeatedly(RpcClient& client, Benchmark& benchmark) {
  for (uint64_t offset = client.runtime().GetRandomBelow(kGiB);; offset += benchmark.response_bytes + 1) {
    const auto response = co_await client.Call(benchmark.address, FetchRequest{UINT64_MAX, 123456, offset}, 10s);
    ROWAN_CHECK(response->offset == offset && response->data.size() == benchmark.response_bytes);
    ++benchmark.call_count;
  }
}

Task<> RunCallers(Runtime& runtime, Benchmark& benchmark) {
  RpcClient client(runtime);
  for (int attempt = 0; !(co_await client.Call(benchmark.address, FetchRequest{}, 1s)).ok(); ++attempt) {
    ROWAN_CHECK(attempt < 100);
    co_await runtime.Sleep(10ms);
  }
  TaskGroup callers;
  for (size_t index = 0; index < benchmark.concurrency; ++index) callers.Spawn(CallRepeatedly(client, benchmark));
  co_await runtime.Sleep(std::chrono::seconds(benchmark.seconds));
  benchmark.is_finished = true;
}

void RunBenchmark(Benchmark& benchmark) {
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("rpc-benchmark-{}", getpid());
  const PosixRuntimeOptions options{.tls = WriteTlsFiles(directory)};
  const auto runtime = *PosixRuntime::Create(options);
  Duration server_cpu_time{};
  std::thread server([&] {
    const auto server_runtime = *PosixRuntime::Create(options);
    server_runtime->Run(Serve(*server_runtime, benchmark));
    server_cpu_time = GetThreadCpuTime();
  });
  const Duration initial_cpu_time = GetThreadCpuTime();
  runtime->Run(RunCallers(*runtime, benchmark));
  const Duration client_cpu_time = GetThreadCpuTime() - initial_cpu_time;
  server.join();
  std::filesystem::remove_all(directory);
  const uint64_t call_count = benchmark.call_count;
  fmt::print("{} calls/s, CPU per call: client {} ns, server {} ns, {:.1f} calls per write\n",
             call_count / benchmark.seconds, client_cpu_time.count() / call_count, server_cpu_time.count() / call_count,
             static_cast<double>(call_count) / static_cast<double>(runtime->metrics().GetValue("rpc_writes_total")));
}

}  // namespace
}  // namespace rowan

int main(int argc, char** argv) {
  rowan::Benchmark benchmark;
  if (argc != 5 || !absl::SimpleAtoi(argv[2], &benchmark.concurrency) ||
      !absl::SimpleAtoi(argv[3], &benchmark.response_bytes) || !absl::SimpleAtoi(argv[4], &benchmark.seconds) ||
      benchmark.concurrency == 0 || benchmark.seconds == 0) {
    fmt::print(stderr, "usage: rpc_benchmark PORT CONCURRENCY RESPONSE_BYTES SECONDS\n");
    return 1;
  }
  benchmark.address = fmt::format("127.0.0.1:{}", argv[1]);
  rowan::RunBenchmark(benchmark);
}
