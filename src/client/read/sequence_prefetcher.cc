#include "client/read/sequence_prefetcher.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMaxFrameCount = 256;
constexpr size_t kMaxSequenceCount = 32;
constexpr size_t kMaxDigitCount = 9;
constexpr int64_t kLeadPerFrame = 2;
constexpr int64_t kMaxLeadCount = 16;
constexpr size_t kMaxFetchCount = 64;
constexpr std::string_view kDigits = "0123456789";

}  // namespace

SequencePrefetcher::SequencePrefetcher(Fetcher fetch_frame, uint64_t max_lead_bytes)
    : fetch_frame_(std::move(fetch_frame)),
      max_lead_bytes_(max_lead_bytes),
      frames_(kMaxFrameCount),
      sequences_(kMaxSequenceCount) {}

// An extension with a letter may have digits too, as .jp2 does.
auto SequencePrefetcher::ParseFrame(const LookupQuery& lookup) -> std::optional<Frame> {
  const std::string& name = lookup.name;
  const size_t dot_index = name.rfind('.');
  const bool has_extension = dot_index != name.npos && name.find_first_not_of(kDigits, dot_index + 1) != name.npos;
  const size_t last_index = name.find_last_of(kDigits, has_extension ? dot_index : name.npos);
  if (last_index == name.npos) return std::nullopt;
  const size_t first_index = name.find_last_not_of(kDigits, last_index) + 1;
  const std::string digits = name.substr(first_index, last_index + 1 - first_index);
  Frame frame{.pattern = {lookup.directory, name.substr(0, first_index), name.substr(last_index + 1)},
              .padded_width = digits.size()};
  if (digits.size() > kMaxDigitCount || !absl::SimpleAtoi(digits, &frame.number)) return std::nullopt;
  return frame;
}

void SequencePrefetcher::RecordLookup(const LookupQuery& lookup, const Attributes& file) {
  if (file.size == 0 || file.size > max_lead_bytes_) return;
  if (std::optional<Frame> frame = ParseFrame(lookup)) frames_.Insert(file.inode, *std::move(frame)).size = file.size;
}

void SequencePrefetcher::RecordRead(InodeId file, uint64_t length) {
  const Frame* const frame = frames_.Find(file);
  if (frame == nullptr) return;
  Sequence* sequence = sequences_.Find(frame->pattern);
  if (sequence == nullptr) {
    sequence = &sequences_.Insert(frame->pattern, {.number = frame->number, .size = frame->size});
  }
  if (sequence->number != frame->number) AdvanceSequence(*sequence, *frame);
  sequence->read_bytes += length;
}

void SequencePrefetcher::AdvanceSequence(Sequence& sequence, const Frame& frame) {
  const int64_t step = frame.number - sequence.number;
  const bool is_playing = step == sequence.step && sequence.read_bytes >= sequence.size / 2;
  const int64_t lead_count = is_playing ? std::max<int64_t>(sequence.lead_count - 1, 0) : 0;
  sequence = {.number = frame.number, .size = frame.size, .step = step, .lead_count = lead_count};
  if (!is_playing) return;
  const int64_t max_lead_count =
      std::min({lead_count + 1 + kLeadPerFrame, kMaxLeadCount, static_cast<int64_t>(max_lead_bytes_ / frame.size)});
  const auto& [directory, prefix, suffix] = frame.pattern;
  while (sequence.lead_count < max_lead_count && fetches_.size() < kMaxFetchCount) {
    const int64_t number = frame.number + ++sequence.lead_count * step;
    if (number < 0) return;
    const std::string name = fmt::format("{}{:0{}}{}", prefix, number, frame.padded_width, suffix);
    fetches_.Spawn(fetch_frame_(MakePathLookup(directory, name), std::min(2 * frame.size, max_lead_bytes_)));
  }
}

}  // namespace rowan
