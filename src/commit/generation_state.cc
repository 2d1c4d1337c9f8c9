#include "commit/generation_state.h"

namespace rowan {

uint64_t ChooseFirstSequence(WallTime time, uint64_t random_value) {
  constexpr int kRandomBitCount = 30;
  const auto seconds = static_cast<uint32_t>(time / 1s);
  return (uint64_t{seconds} << kRandomBitCount) | (random_value >> (64 - kRandomBitCount)) | 1;
}

struct GenerationState::Reservation {
  ~Reservation() {
    const std::lock_guard lock(state->mutex_);
    if (id.generation == state->generation()) state->open_sequences_.erase(id.sequence);
  }

  std::shared_ptr<GenerationState> state;
  ObjectId id;
};

void GenerationState::BeginGeneration(Generation generation, uint64_t first_sequence) {
  const std::lock_guard lock(mutex_);
  open_sequences_.clear();
  next_sequence_ = first_sequence;
  committed_watermark_ = 1;
  generation_ = generation;
}

bool GenerationState::EndGeneration(Generation generation) {
  const std::lock_guard lock(mutex_);
  return generation && generation_.compare_exchange_strong(generation, Generation());
}

std::shared_ptr<const ObjectId> GenerationState::ReserveObject(VolumeId volume, const PlacementChoice& choice,
                                                               size_t count) {
  const std::lock_guard lock(mutex_);
  if (!generation()) return nullptr;
  ObjectId id{volume, generation(), next_sequence_++, choice.placement};
  // Skipped sequences are never used, like those of failed puts.
  while (choice.preferred_index && GetPreferredStoreIndex(id, kCopyCount) != *choice.preferred_index) {
    id.sequence = next_sequence_++;
  }
  next_sequence_ += count - 1;
  open_sequences_.insert(id.sequence);
  const auto reservation = std::make_shared<Reservation>(shared_from_this(), id);
  return {reservation, &reservation->id};
}

uint64_t GenerationState::GetWatermark(Generation generation) const {
  const std::lock_guard lock(mutex_);
  return generation && generation == generation_.load() ? GetCurrentWatermark() : 0;
}

void GenerationState::RecordCommittedWatermark(Generation generation, uint64_t watermark) {
  const std::lock_guard lock(mutex_);
  if (generation == generation_.load()) committed_watermark_ = std::max(committed_watermark_, watermark);
}

bool GenerationState::IsWatermarkCommitted() const {
  const std::lock_guard lock(mutex_);
  return committed_watermark_ >= GetCurrentWatermark();
}

}  // namespace rowan
