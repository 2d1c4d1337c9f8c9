// Prints the size of some cold messages and the CPU time to encode and decode them, with and without Protobuf.
#include <ctime>

#include "rpc/protobuf.h"
#include "rpc/schema/catalog.h"
#include "rpc/schema/catalog_admin.h"

namespace rowan {
namespace {

template <typename T>
void MeasureMessage(std::string_view name, const T& message, int count) {
  for (const bool uses_protobuf : {false, true}) {
    size_t size = 0;
    Result<T> decoded;
    const std::clock_t start = std::clock();
    for (int index = 0; index < count; ++index) {
      const Buffer body =
          uses_protobuf ? ConvertToProtobuf(kSchema<T>, EncodeToBuffers(message)) : EncodeToBuffer(message);
      size = body.size();
      decoded = DecodeMessage<T>(uses_protobuf ? *ConvertFromProtobuf(kSchema<T>, body) : body);
    }
    ROWAN_CHECK(HaveEqualEncodings(*decoded, message));
    fmt::print("{}, Protobuf {}: {} bytes, {:.2f} us\n", name, uses_protobuf, size,
               static_cast<double>(std::clock() - start) / count);
  }
}

void MeasureMessages() {
  const NodeReport report{.node = NodeId(17),
                          .disk = DiskId(~0ULL),
                          .capacity_bytes = 1ULL << 44,
                          .used_bytes = 1ULL << 43,
                          .http_address = "10.0.1.17:7001",
                          .software_version = "0.2.0"};
  const NodeInfo info{NodeId(17), "store-17", NodeKind::kStore, "10.0.1.17:7000", "rack-3"};
  MeasureMessage("Heartbeat", HeartbeatRequest{report}, 100'000);
  MeasureMessage("CreateVolume", CreateVolumeRequest{{~0ULL >> 3, ~0ULL}, "assets"}, 100'000);
  MeasureMessage("Status of 178 nodes", ClusterStatus{.nodes = std::vector(178, NodeStatus{info, true, 1s, report})},
                 1000);
}

}  // namespace
}  // namespace rowan

int main() { rowan::MeasureMessages(); }
