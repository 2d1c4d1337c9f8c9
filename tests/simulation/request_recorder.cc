#include "simulation/request_recorder.h"

#include <memory>

#include "rpc/schema/shard.h"

namespace rowan {
namespace {

constexpr size_t kSampleSize = 16;
constexpr size_t kDrawCountPerMethod = 3;

}  // namespace

void RequestRecorder::Observe(Simulator& simulator) {
  simulator.SetConnectionObserver([this](const std::string& server_name) -> WriteObserver {
    if (!server_name.starts_with("meta-")) return {};
    return [this, parser = std::make_shared<FrameParser>(), has_preamble = false](const BufferList& data) mutable {
      if (!std::exchange(has_preamble, true)) return;  // It is a write of its own.
      for (const Buffer& buffer : data.buffers()) {
        for (std::string_view bytes = buffer.view(); !bytes.empty();) {
          const std::span<char> destination = parser->PrepareRead();
          const size_t size = bytes.copy(destination.data(), destination.size());
          parser->CommitRead(size);
          bytes.remove_prefix(size);
          while (const std::optional<Frame> frame = parser->ParseFrame()) RecordRequest(*frame);
          ROWAN_CHECK(parser->status().ok());
        }
      }
    };
  });
}

// Reservoir sampling.
void RequestRecorder::RecordRequest(const Frame& frame) {
  if (frame.header.type != FrameType::kRequest || frame.header.method_id == CommitRequest::kMethod.id) return;
  Sample& sample = samples_[frame.header.method_id];
  const uint64_t index =
      sample.request_count < kSampleSize ? sample.request_count : random_.DrawInteger(0, sample.request_count);
  ++sample.request_count;
  if (index >= kSampleSize) return;
  sample.frames.resize(std::max<size_t>(sample.frames.size(), index + 1));
  sample.frames[index] = {frame.header, Buffer::Copy(frame.body.view())};
}

std::vector<Frame> RequestRecorder::DrawRequests() {
  std::vector<Frame> frames;
  for (const auto& [method_id, sample] : samples_) {
    for (size_t count = 0; count < kDrawCountPerMethod; ++count) frames.push_back(random_.Choose(sample.frames));
  }
  return frames;
}

}  // namespace rowan
