#include "raft/snapshot_transfer.h"

namespace rowan {
namespace {

// Also bounds the number of small records in a chunk.
constexpr uint64_t kRecordOverheadBytes = 32;

}  // namespace

Task<Status> ObservedStore::Write(std::vector<KeyValueUpdate> updates) {
  std::vector<std::string> keys;
  if (!senders_.empty()) {
    for (const KeyValueUpdate& update : updates) keys.push_back(update.key);
  }
  const Status status = co_await store_.Write(std::move(updates));
  // Afterwards, because a key that was read during the write may have had its old value.
  for (SnapshotSender* sender : senders_) {
    for (const std::string& key : keys) sender->MarkChanged(key);
  }
  co_return status;
}

void SnapshotSender::MarkChanged(const std::string& key) {
  if ((!cursor_ || key < *cursor_) && changed_keys_.insert(key).second) {
    changed_key_bytes_ += key.size() + kRecordOverheadBytes;
  }
}

Status SnapshotSender::ReadChangedRecords(Records& records, uint64_t max_bytes) {
  for (uint64_t bytes = 0; !changed_keys_.empty() && bytes < max_bytes;) {
    std::string key = std::move(changed_keys_.extract(changed_keys_.begin()).value());
    changed_key_bytes_ -= key.size() + kRecordOverheadBytes;
    Result<std::optional<std::string>> value = store_.Get(key);
    if (!value.ok()) return store_status_ = value.status();
    bytes += key.size() + (value->has_value() ? (*value)->size() : 0) + kRecordOverheadBytes;
    records.emplace_back(std::move(key), *std::move(value));
  }
  return {};
}

Task<Status> SnapshotSender::ReadNextRecords(Records& records, uint64_t max_bytes) {
  // A scan that misses again right after a load blocks, so that it ends even if the disk fails.
  int load_count = 0;
  for (uint64_t bytes = 0; cursor_ && bytes < max_bytes; ++load_count) {
    std::unique_ptr<KeyValueIterator> next =
        load_count < 2 ? store_.ScanCached(*cursor_, {}) : store_.Scan(*cursor_, {});
    const uint64_t previous_bytes = bytes;
    for (; next->is_valid() && bytes < max_bytes; next->Next()) {
      records.emplace_back(next->key(), next->value());
      bytes += next->key().size() + next->value().size() + kRecordOverheadBytes;
    }
    if (next->status().code != ErrorCode::kWouldBlock) {
      cursor_ = next->is_valid() ? std::optional<std::string>(next->key()) : std::nullopt;
      co_return store_status_ = next->status();
    }
    next.reset();
    if (bytes > previous_bytes) {
      cursor_ = records.back().first + '\0';
      load_count = 0;
    }
    co_await store_.store_.LoadIntoCache({{*cursor_, std::string()}});
  }
  co_return Status();
}

// Sending under the mutex would let a slow receiver stop the checkpoints.
Task<Result<std::vector<SnapshotSender::Records>>> SnapshotSender::ReadFinalChunks() {
  const Semaphore::Permit permit = co_await store_mutex_.Acquire();
  std::erase(store_.senders_, this);
  std::vector<Records> chunks;
  do {
    ROWAN_CO_RETURN_IF_ERROR(ReadChangedRecords(chunks.emplace_back(), options_.snapshot_chunk_bytes));
    co_await rpc_client_.runtime().Yield();
  } while (!changed_keys_.empty());
  co_return chunks;
}

Task<Status> SnapshotSender::Send(const SnapshotTarget& target) {
  const auto& [group, receiver, is_store_redundant] = target;
  {
    const Semaphore::Permit permit = co_await store_mutex_.Acquire();
    store_.senders_.push_back(this);
  }
  SnapshotChunkRequest chunk{group, receiver.node, rpc_client_.runtime().GetRandom()};
  for (; cursor_ || changed_key_bytes_ > options_.checkpoint_bytes; ++chunk.chunk_index) {
    if (changed_key_bytes_ > options_.max_log_bytes) {
      co_return MakeError(ErrorCode::kUnavailable, "{} keys have changed faster than they were sent",
                          changed_keys_.size());
    }
    chunk.records.clear();
    ROWAN_CO_RETURN_IF_ERROR(ReadChangedRecords(chunk.records, options_.snapshot_chunk_bytes));
    ROWAN_CO_RETURN_IF_ERROR(co_await ReadNextRecords(chunk.records, options_.snapshot_chunk_bytes));
    chunk.is_store_redundant = is_store_redundant();
    ROWAN_CO_RETURN_IF_ERROR(co_await rpc_client_.Call(receiver.address, chunk, options_.snapshot_chunk_timeout));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<Records> final_chunks, co_await ReadFinalChunks());
  for (Records& records : final_chunks) {
    chunk.is_last = &records == &final_chunks.back();
    chunk.records = std::move(records);
    chunk.is_store_redundant = is_store_redundant();
    ROWAN_CO_RETURN_IF_ERROR(co_await rpc_client_.Call(receiver.address, chunk, options_.snapshot_chunk_timeout));
    ++chunk.chunk_index;
  }
  co_return Status();
}

Task<> SnapshotReceiver::WaitForPredecessors(Runtime& runtime, const SnapshotChunkRequest& chunk, TimePoint deadline) {
  while (is_importing_ && chunk.transfer_id == transfer_id_ && chunk.chunk_index > next_chunk_index_) {
    if (!co_await WaitUntil(runtime, advanced_, deadline)) break;
  }
}

Task<Status> SnapshotReceiver::AddChunk(SnapshotChunkRequest chunk) {
  if (chunk.chunk_index == 0) {
    ROWAN_CO_RETURN_IF_ERROR(co_await Abort());
    is_importing_ = chunk.file_part.has_value();
    if (is_importing_) {
      ROWAN_CO_RETURN_IF_ERROR(co_await directory_.BeginImport());
    } else {
      ROWAN_CO_ASSIGN_OR_RETURN(store_, co_await directory_.Create());
    }
    transfer_id_ = chunk.transfer_id;
    next_chunk_index_ = 0;
    checkpoint_record_.clear();
  }
  if ((!store_ && !is_importing_) || chunk.transfer_id != transfer_id_ || chunk.chunk_index != next_chunk_index_) {
    co_return MakeError(ErrorCode::kConflict, "chunk {} of snapshot transfer {} is not the expected one",
                        chunk.chunk_index, chunk.transfer_id);
  }
  std::vector<KeyValueUpdate> updates;
  updates.reserve(chunk.records.size());
  for (auto& [key, value] : chunk.records) {
    if (key == kCheckpointKey) {
      checkpoint_record_ = std::move(value).value_or("");
    } else {
      updates.push_back({std::move(key), std::move(value)});
    }
  }
  if (store_) {
    ROWAN_CO_RETURN_IF_ERROR(co_await store_->records->Write(std::move(updates)));
  } else if (chunk.file_part) {
    ROWAN_CO_RETURN_IF_ERROR(co_await AddFilePart(*std::move(chunk.file_part)));
  }
  ++next_chunk_index_;
  advanced_.NotifyAll();
  co_return Status();
}

Task<Status> SnapshotReceiver::AddFilePart(SnapshotFilePart part) {
  if (file_ == nullptr) {
    ROWAN_CO_ASSIGN_OR_RETURN(file_, co_await directory_.CreateImportedFile(std::move(part.file_name)));
  }
  if (!part.data.empty()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await file_->Write(part.offset, std::move(part.data), Durability::kBuffered));
  }
  if (!part.is_last) co_return Status();
  const std::unique_ptr<File> file = std::move(file_);
  co_return co_await file->Sync();
}

Task<Result<StateStore>> SnapshotReceiver::CompleteStore(LogBase checkpoint) {
  if (std::exchange(is_importing_, false)) co_return co_await directory_.Import();
  StateStore store = *std::exchange(store_, std::nullopt);
  ROWAN_CO_RETURN_IF_ERROR(co_await store.MarkComplete(std::move(checkpoint)));
  co_return store;
}

Task<Status> SnapshotReceiver::Abort() {
  advanced_.NotifyAll();
  file_.reset();
  if (std::exchange(is_importing_, false)) co_return co_await directory_.AbortImport();
  if (!store_) co_return Status();
  const uint64_t generation = std::exchange(store_, std::nullopt)->generation;
  co_return co_await directory_.Remove(generation);
}

}  // namespace rowan
