#include "store_client/coded_read.h"

#include <array>

#include "base/legacy_errors.h"

namespace rowan {

CodedRead::CodedRead(NodeContext context, const PayloadOptions& options, StoreHealth& health, HedgePolicy& hedges,
                     PlacementGroup group, const ReadBlocksRequest& request, TimePoint start_time)
    : context_(context),
      options_(options),
      health_(health),
      hedges_(hedges),
      group_(std::move(group)),
      request_(request),
      start_time_(start_time) {}

Task<Result<Buffer>> CodedRead::Run(std::optional<StartedCall> started_call) {
  ROWAN_CO_RETURN_IF_ERROR(SplitIntoPieces());
  if (started_call) {
    tasks_.Spawn(
        FinishCall(calls_.emplace_back(Call{started_call->store, pieces_.front()}), std::move(started_call->response)));
  }
  if (co_await ReadDataFragments()) co_return AssembleBlocks();
  // Decoding would multiply the load of stores that are all overloaded.
  for (const Call& call : calls_) {
    if (call.is_pending || call.rows.code() != ErrorCode::kOverloaded) continue;
    if (hedges_.TryHedgeAfterRefusal(call.store, group_.data_fragment_count)) break;
    co_return MakeError(ErrorCode::kUnavailable, "cannot read object {}: {}", request_.object, call.rows.status());
  }
  co_return co_await ReadByDecoding();
}

Status CodedRead::SplitIntoPieces() {
  const Placement placement = request_.object.placement;
  const uint32_t block_count = placement.data_fragment_count() * placement.fragment_block_count();
  if (placement.data_fragment_count() != group_.data_fragment_count) {
    return MakeError(ErrorCode::kInvalidArgument, "object {} has {} data fragments, but its group has {}",
                     request_.object, placement.data_fragment_count(), group_.data_fragment_count);
  }
  if (request_.first_block >= block_count || request_.block_count == 0) {
    return MakeError(ErrorCode::kOutOfRange, "object {} of {} blocks has no {} blocks from block {} on",
                     request_.object, block_count, request_.block_count, request_.first_block);
  }
  IndexRange rest{request_.first_block, std::min(request_.block_count, block_count - request_.first_block)};
  while (rest.count > 0) {
    const uint32_t count = pieces_.emplace_back(LocateBlocks(placement, rest)).rows.count;
    rest = {rest.first + count, rest.count - count};
  }
  return {};
}

Task<bool> CodedRead::ReadDataFragments() {
  for (const FragmentRange& piece : std::span(pieces_).subspan(calls_.size())) {
    const NodeId store = health_.FindUsableHolder(group_, piece.fragment_index);
    if (store) StartCall(store, piece);
  }
  if (calls_.size() < pieces_.size()) co_return false;
  for (size_t index = 1; index < pieces_.size(); ++index) hedges_.RecordRead();
  // Pieces in between cover all rows.
  const size_t read_count = group_.data_fragment_count - (std::max<size_t>(pieces_.size(), 3) - 3);
  const auto has_all_pieces = [this] { return HasAllPieces(); };
  co_return failure_count_ == 0 && co_await WaitForCalls(has_all_pieces, start_time_, read_count);
}

Task<bool> CodedRead::WaitForCalls(absl::FunctionRef<bool()> is_done, TimePoint start_time, size_t read_count) {
  Runtime& runtime = context_.runtime;
  const size_t initial_failure_count = failure_count_;
  for (TimePoint wait_time = start_time; !is_done();) {
    if (failure_count_ > initial_failure_count) co_return false;
    if (co_await WaitUntil(runtime, call_completed_, wait_time + options_.min_hedge_delay)) continue;
    co_await runtime.Yield();  // After a stall of this process, the answer may be waiting in the socket.
    for (Call& call : calls_) {
      if (!call.is_pending || call.is_hedged) continue;
      call.is_hedged = hedges_.TryHedge(call.store, start_time, wait_time, read_count);
      if (call.is_hedged) co_return false;
    }
    wait_time = runtime.Now();
  }
  co_return true;
}

Task<bool> CodedRead::ReadFromEnoughHolders(IndexRange rows) {
  const size_t member_count = group_.stores.size();
  size_t source_count = 0;
  absl::InlinedVector<std::pair<NodeId, uint32_t>, kMaxMemberCount> candidates;
  for (size_t offset = 0; offset < member_count; ++offset) {
    // The rotation spreads the reads over all members.
    const auto index = static_cast<uint32_t>((request_.object.sequence + offset) % member_count);
    bool is_source = false;
    bool has_failed = false;
    for (const Call& call : calls_) {
      if (call.range.fragment_index != index) continue;
      const bool is_good = call.is_pending ? !call.is_hedged : call.rows.ok();
      is_source |= is_good && call.range.rows.Contains(rows);
      has_failed |= !is_good;
    }
    source_count += is_source ? 1 : 0;
    const NodeId store = is_source || has_failed ? NodeId() : health_.FindUsableHolder(group_, index);
    if (store) candidates.emplace_back(store, index);
  }
  if (source_count + candidates.size() < group_.data_fragment_count) co_return false;
  for (auto next = candidates.begin(); source_count < group_.data_fragment_count; ++source_count, ++next) {
    StartCall(next->first, {next->second, rows});
  }
  const auto can_assemble = [&] { return HasAllPieces() || ListSources(rows).size() == group_.data_fragment_count; };
  co_return co_await WaitForCalls(can_assemble, context_.runtime.Now(), /*read_count=*/1);
}

Task<Result<Buffer>> CodedRead::ReadByDecoding() {
  uint32_t first_row = kMaxObjectBlocks;
  uint32_t end_row = 0;
  for (const FragmentRange& piece : pieces_) {
    if (FindRows(piece)) continue;
    first_row = std::min(first_row, piece.rows.first);
    end_row = std::max(end_row, piece.rows.GetEnd());
  }
  const IndexRange rows{first_row, end_row - first_row};
  if (co_await ReadFromEnoughHolders(rows)) co_return AssembleBlocks();
  const TimePoint suspects_time = context_.runtime.Now() + options_.max_hedge_delay;
  for (const bool includes_suspects : {false, true}) {
    RequestFromAllHolders(rows, includes_suspects);
    do {
      if (HasAllPieces() || ListSources(rows).size() == group_.data_fragment_count) co_return AssembleBlocks();
      if (IsObjectMissing(/*counts_corrupt_fragments=*/false)) {
        co_return MakeError(ErrorCode::kNotFound, ErrorCause::kDataLost, "{} {}", kLostFragmentsMessage,
                            request_.object);
      }
    } while (std::ranges::any_of(calls_, &Call::is_pending) &&
             co_await WaitUntil(context_.runtime, call_completed_,
                                includes_suspects ? start_time_ + options_.timeout : suspects_time));
  }
  if (HasFailure(ErrorCode::kStaleEpoch)) co_return MakeError(ErrorCode::kStaleEpoch);
  if (IsObjectMissing(/*counts_corrupt_fragments=*/true)) {
    co_return MakeError(ErrorCode::kUnavailable, ErrorCause::kDataLost, "{} {} intact: {}", kLostFragmentsMessage,
                        request_.object, last_error_);
  }
  co_return MakeError(ErrorCode::kUnavailable, "cannot reach {} good fragments of object {}: {}",
                      group_.data_fragment_count, request_.object,
                      last_error_.ok() ? "timeout" : last_error_.ToString());
}

void CodedRead::RequestFromAllHolders(IndexRange rows, bool includes_suspects) {
  for (const NodeId store : ListHolders(group_)) {
    const bool is_asked = std::ranges::any_of(calls_, [&](const Call& call) {
      return call.store == store && (call.range.rows.Contains(rows) || (!call.is_pending && !call.rows.ok()));
    });
    if (is_asked || FindStore(context_.cluster.topology(), store) == nullptr) continue;
    if (includes_suspects || health_.IsUsable(store)) StartCall(store, {GetMemberIndex(group_, store), rows});
  }
}

void CodedRead::StartCall(NodeId store, FragmentRange range) {
  const ObjectId fragment = GetStoredId(request_.object, range.fragment_index);
  const IndexRange blocks = GetStoredBlocks(fragment, range.rows);
  tasks_.Spawn(
      FinishCall(calls_.emplace_back(Call{store, range}),
                 context_.rpc_client.Call(FindStore(context_.cluster.topology(), store)->address,
                                          ReadBlocksRequest{fragment, group_.epoch, blocks.first, blocks.count},
                                          start_time_ + options_.timeout - context_.runtime.Now(),
                                          PayloadOptions::kSilenceTimeout)));
}

Task<> CodedRead::FinishCall(Call& call, Task<Result<Buffer>> response) {
  const Result<Buffer> blocks = co_await response;
  const ObjectId fragment = GetStoredId(request_.object, call.range.fragment_index);
  call.rows = blocks.ok() ? ExtractRows(fragment, call.range.rows, *blocks) : blocks;
  call.is_pending = false;
  if (!call.rows.ok()) {
    health_.RecordFailure(call.store, call.rows.code());
    last_error_ = call.rows.status();
    ++failure_count_;
  }
  call_completed_.NotifyAll();
}

std::optional<Buffer> CodedRead::FindRows(FragmentRange range) const {
  for (const Call& call : calls_) {
    if (call.rows.ok() && call.range.fragment_index == range.fragment_index && call.range.rows.Contains(range.rows)) {
      return call.rows->Slice((range.rows.first - call.range.rows.first) * kEncodedBlockBytes,
                              range.rows.count * kEncodedBlockBytes);
    }
  }
  return std::nullopt;
}

bool CodedRead::HasAllPieces() const {
  return std::ranges::all_of(pieces_, [this](const FragmentRange& piece) { return FindRows(piece).has_value(); });
}

std::vector<FragmentRows> CodedRead::ListSources(IndexRange rows) const {
  std::vector<FragmentRows> sources;
  for (uint32_t index = 0; index < group_.stores.size() && sources.size() < group_.data_fragment_count; ++index) {
    if (std::optional<Buffer> bytes = FindRows({index, rows})) sources.push_back({index, *std::move(bytes)});
  }
  return sources;
}

Result<Buffer> CodedRead::AssembleBlocks() const {
  BufferList blocks;
  for (const FragmentRange& piece : pieces_) {
    if (std::optional<Buffer> bytes = FindRows(piece)) {
      blocks.Append(*std::move(bytes));
      continue;
    }
    ++context_.runtime.metrics().GetValue("payload_decoded_reads_total");
    ROWAN_ASSIGN_OR_RETURN(Buffer decoded, DecodeRows(request_.object, piece, ListSources(piece.rows)));
    blocks.Append(std::move(decoded));
  }
  return blocks.Flatten();
}

bool CodedRead::HasFailure(ErrorCode code) const {
  return std::ranges::any_of(calls_, [&](const Call& call) { return !call.is_pending && call.rows.code() == code; });
}

bool CodedRead::IsObjectMissing(bool counts_corrupt_fragments) const {
  std::array<bool, kMaxMemberCount> may_exist{};
  for (const NodeId store : ListHolders(group_)) {
    may_exist[GetMemberIndex(group_, store)] |=
        FindStore(context_.cluster.topology(), store) != nullptr && std::ranges::none_of(calls_, [&](const Call& call) {
          return call.store == store && (call.rows.code() == ErrorCode::kNotFound ||
                                         (counts_corrupt_fragments && call.rows.code() == ErrorCode::kCorrupt));
        });
  }
  return std::ranges::count(may_exist, true) < group_.data_fragment_count && !HasFailure(ErrorCode::kStaleEpoch);
}

}  // namespace rowan
