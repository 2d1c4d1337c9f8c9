#include "simulation/request_recorder.h"

#include <memory>

#include "rpc/schema/relay.h"
#include "rpc/schema/shard.h"

namespace rowan {
namespace {

constexpr size_t kSampleSize = 16;
constexpr size_t kDrawCountPerMethod = 3;

bool HasOnlyFinalResults(const Frame& commit_response) {
  const Result<CommitResponse> response = DecodeMessage<CommitResponse>(commit_response.body);
  return commit_response.header.error == ErrorCode::kOk && response.ok() &&
         std::ranges::all_of(response->mutation_results, [](const Result<MutationResult>& result) {
           return !BypassesDeduplication(result.code()) || result.code() == ErrorCode::kFenced;
         });
}

}  // namespace

void RequestRecorder::Observe(Simulator& simulator) {
  simulator.SetConnectionObserver([this](const std::string& server_name) -> WriteObserver {
    if (!server_name.starts_with("meta-")) return {};
    return
        [this, parsers = std::make_shared<std::array<FrameParser, 2>>(), commits = std::make_shared<PendingCommits>(),
         has_greeting = false](const BufferList& data, bool is_from_client) mutable {
          if (!std::exchange(has_greeting, true)) return;  // It is a write of its own.
          FrameParser* const parser = &parsers->at(is_from_client ? 1 : 0);
          for (const Buffer& buffer : data.buffers()) {
            for (std::string_view bytes = buffer.view(); !bytes.empty();) {
              const std::span<char> destination = parser->PrepareRead();
              const size_t size = bytes.copy(destination.data(), destination.size());
              parser->CommitRead(size);
              bytes.remove_prefix(size);
              while (const std::optional<Frame> frame = parser->ParseFrame()) ObserveFrame(*frame, *commits);
              ROWAN_CHECK(parser->status().ok());
            }
          }
        };
  });
}

void RequestRecorder::ObserveFrame(const Frame& frame, PendingCommits& pending_commits) {
  const FrameHeader& header = frame.header;
  if (header.type == FrameType::kResponse) {
    const auto commit = pending_commits.extract(header.call_id);
    if (commit && HasOnlyFinalResults(frame)) RecordRequest(commit.mapped());
  } else if (header.method_id == CommitRequest::kMethod.id) {
    pending_commits[header.call_id] = {header, Buffer::Copy(frame.body.view())};
  } else if (header.type == FrameType::kRequest && header.method_id != RelayRequest::kMethod.id &&
             header.method_id != RelayedRequest::kMethod.id) {  // These two may contain a commit.
    RecordRequest(frame);
  }
}

// Reservoir sampling.
void RequestRecorder::RecordRequest(const Frame& frame) {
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
