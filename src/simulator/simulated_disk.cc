#include "simulator/simulated_disk.h"

#include <array>
#include <filesystem>
#include <set>

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/synchronization.h"

namespace rowan::simulator {
namespace {

// The root directory becomes the empty string.
std::string NormalizePath(const std::string& path) {
  std::string normal = std::filesystem::path(path).lexically_normal();
  if (normal.ends_with('/')) normal.pop_back();
  return normal == "." ? "" : normal;
}

std::string GetDirectoryPrefix(const std::string& path) { return path.empty() ? "" : path + "/"; }

Status MakeCorruptionError() { return MakeError(ErrorCode::kCorrupt, "checksum mismatch in a key-value store"); }

class SnapshotIterator final : public KeyValueIterator {
 public:
  SnapshotIterator(const PersistentMap& map, std::string_view begin, std::string_view end, Status status)
      : cursor_(map, begin), end_(end), status_(std::move(status)) {
    if (status_.ok()) LoadEntry();
  }

  bool is_valid() const override { return entry_ != nullptr; }
  std::string_view key() const override { return entry_->key; }
  std::string_view value() const override { return entry_->value; }
  void Next() override {
    ROWAN_CHECK(is_valid());
    cursor_.Advance();
    LoadEntry();
  }
  Status status() const override { return status_; }

 private:
  void LoadEntry() {
    entry_ = cursor_.GetEntry();
    if (entry_ != nullptr && !end_.empty() && entry_->key >= end_) entry_ = nullptr;
    if (entry_ == nullptr || !entry_->is_corrupt) return;
    status_ = MakeCorruptionError();
    entry_ = nullptr;
  }

  PersistentMap::Cursor cursor_;
  std::string end_;
  Status status_;
  const PersistentMap::Entry* entry_ = nullptr;
};

// An export is a checksum and the encoding of all records, divided between these files.
constexpr std::array<const char*, 2> kExportedFileNames{"first.part", "second.part"};

std::string FormatChecksum(std::string_view bytes) { return fmt::format("{:016x}", ComputeChecksum(bytes)); }

class SimulatedExport final : public KeyValueExport {
 public:
  SimulatedExport(KeyValueIterator& source, std::function<Task<Status>()> access_device)
      : access_device_(std::move(access_device)) {
    std::vector<std::pair<std::string, std::string>> records;
    for (; source.is_valid(); source.Next()) records.emplace_back(source.key(), source.value());
    status_ = source.status();
    bytes_ = EncodeToString(records);
    bytes_.insert(0, FormatChecksum(bytes_));
    files_ = {{kExportedFileNames[0], bytes_.size() / 2}, {kExportedFileNames[1], (bytes_.size() + 1) / 2}};
  }

  const std::vector<ExportedFile>& files() const override { return files_; }
  Task<Result<Buffer>> Read(size_t file_index, uint64_t offset, size_t length) override {
    ROWAN_CO_RETURN_IF_ERROR(co_await access_device_());
    ROWAN_CO_RETURN_IF_ERROR(status_);
    co_return Buffer::Copy(std::string_view(bytes_).substr(file_index * files_[0].size + offset, length));
  }

 private:
  std::function<Task<Status>()> access_device_;
  Status status_;
  std::string bytes_;
  std::vector<ExportedFile> files_;
};

}  // namespace

// Operations copy the members that they use before they suspend, so that the handle may be closed meanwhile.
class SimulatedDisk::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<FileContents> contents)
      : disk_(disk), contents_(std::move(contents)) {}

  Task<Result<Buffer>> Read(uint64_t offset, size_t length) override {
    const SimulatedFile file = *this;
    co_await file.disk_.WaitForDevice();
    ROWAN_CO_RETURN_IF_ERROR(file.disk_.DrawError());
    co_return file.contents_->current().Read(offset, length);
  }

  Task<Status> Write(uint64_t offset, BufferList data, Durability durability) override {
    SimulatedFile file = *this;
    // The write takes effect either at its start or at its end, so that a cancelled one may do either.
    const bool applies_first = disk_.scheduler_.DrawBoolean(0.5);
    if (!applies_first) co_await file.disk_.WaitForDevice();
    const Status status = file.ApplyWrite(offset, data);
    if (applies_first) co_await file.disk_.WaitForDevice();
    if (!status.ok() || durability == Durability::kBuffered) co_return status;
    co_return co_await file.Sync();
  }

  Task<Status> Sync() override {
    const SimulatedFile file = *this;
    const uint64_t version = contents_->version();
    co_await file.disk_.WaitForDevice();
    const Status status = file.disk_.DrawError();
    status.ok() ? file.contents_->Sync(version) : file.contents_->AbandonUnsyncedChanges(file.disk_.scheduler_);
    co_return status;
  }

  Task<Status> Truncate(uint64_t size) override {
    const SimulatedFile file = *this;
    co_await file.disk_.WaitForDevice();
    ROWAN_CO_RETURN_IF_ERROR(file.disk_.DrawError());
    file.contents_->Truncate(size);
    co_return Status();
  }

  uint64_t GetSize() const override { return contents_->current().size(); }

 private:
  // A failed write may leave a prefix of `data`.
  Status ApplyWrite(uint64_t offset, const BufferList& data) {
    // Overwriting needs no space, unless the file has holes.
    const uint64_t size = GetSize();
    const bool has_holes = contents_->GetUsedBytes() < size;
    const uint64_t overwritten = has_holes || offset >= size ? 0 : std::min<uint64_t>(data.size(), size - offset);
    ROWAN_RETURN_IF_ERROR(disk_.CheckSpace(data.size() - overwritten));
    Buffer copy = Buffer::Allocate(data.size());
    data.CopyTo(copy.mutable_span());
    const Status status = disk_.DrawError();
    contents_->Write(offset, copy.Slice(0, status.ok() ? copy.size() : disk_.scheduler_.GetRandomBelow(copy.size())));
    return status;
  }

  SimulatedDisk& disk_;
  std::shared_ptr<FileContents> contents_;
};

class SimulatedDisk::SimulatedStore final : public KeyValueStore {
 public:
  SimulatedStore(SimulatedDisk& disk, std::shared_ptr<StoreContents> contents)
      : disk_(disk), contents_(std::move(contents)) {}

  Result<std::optional<std::string>> Get(std::string_view key) override {
    ROWAN_RETURN_IF_ERROR(disk_.DrawError());
    const PersistentMap::Entry* entry = contents_->current().Find(key);
    if (entry == nullptr) return std::optional<std::string>();
    if (entry->is_corrupt) return MakeCorruptionError();
    return std::optional(entry->value);
  }

  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override {
    return std::make_unique<SnapshotIterator>(contents_->current(), begin, end, disk_.DrawError());
  }

  Result<std::optional<std::string>> GetCached(std::string_view key) override {
    return IsCached(key) ? Get(key) : MakeError(ErrorCode::kWouldBlock);
  }

  std::unique_ptr<KeyValueIterator> ScanCached(std::string_view begin, std::string_view end) override {
    if (IsCached(begin)) return Scan(begin, end);
    return std::make_unique<SnapshotIterator>(contents_->current(), begin, end, MakeError(ErrorCode::kWouldBlock));
  }

  Task<> LoadIntoCache(std::vector<KeyValueRead> reads) override {
    const SimulatedStore store = *this;
    co_await store.disk_.WaitForDevice();
    if (store.loaded_keys_->size() > 256) store.loaded_keys_->clear();
    for (KeyValueRead& read : reads) store.loaded_keys_->insert(std::move(read.key));
  }

  // It reads first, so that a write can outdate the values before they are returned.
  Task<std::vector<Result<std::optional<std::string>>>> GetMany(std::vector<std::string> keys) override {
    SimulatedStore store = *this;
    auto values = co_await store.KeyValueStore::GetMany(keys);
    std::vector<KeyValueRead> reads;
    reads.reserve(keys.size());
    for (std::string& key : keys) reads.push_back({std::move(key)});
    co_await store.LoadIntoCache(std::move(reads));
    co_return values;
  }

  Task<Result<std::unique_ptr<KeyValueExport>>> ExportFiles() override {
    co_return std::unique_ptr<KeyValueExport>(
        std::make_unique<SimulatedExport>(*Scan({}, {}), [&disk = disk_] { return AccessDevice(disk); }));
  }

  uint64_t EstimateFileBytes() override { return contents_->GetUsedBytes(); }

  Task<Status> Write(std::vector<KeyValueUpdate> updates) override {
    const SimulatedStore store = *this;
    const Semaphore::Permit permit = co_await store.write_mutex_->Acquire();
    co_await store.disk_.WaitForDevice();
    uint64_t byte_count = 0;
    for (const KeyValueUpdate& update : updates) {
      byte_count += update.value ? update.key.size() + update.value->size() : 0;
    }
    ROWAN_CO_RETURN_IF_ERROR(store.disk_.CheckSpace(byte_count));
    ROWAN_CO_RETURN_IF_ERROR(store.disk_.DrawError());
    store.contents_->Write(std::move(updates), store.disk_.scheduler_);
    co_return Status();
  }

  Task<Status> Sync() override {
    const SimulatedStore store = *this;
    const uint64_t version = contents_->version();
    co_await store.disk_.WaitForDevice();
    ROWAN_CO_RETURN_IF_ERROR(store.disk_.DrawError());
    store.contents_->Sync(version);
    co_return Status();
  }

  Task<Result<bool>> VerifyNextPart() override {
    const std::unique_ptr<KeyValueIterator> iterator = Scan({}, {});
    while (iterator->is_valid()) iterator->Next();
    ROWAN_CO_RETURN_IF_ERROR(iterator->status());
    co_return true;
  }

 private:
  static Task<Status> AccessDevice(SimulatedDisk& disk) {
    co_await disk.WaitForDevice();
    co_return disk.DrawError();
  }
  // One key in four needs the disk, unless it was loaded lately.
  bool IsCached(std::string_view key) const { return ComputeChecksum(key) % 4 != 0 || loaded_keys_->contains(key); }
  SimulatedDisk& disk_;
  std::shared_ptr<StoreContents> contents_;
  std::shared_ptr<std::set<std::string, std::less<>>> loaded_keys_ =
      std::make_shared<std::set<std::string, std::less<>>>();
  std::shared_ptr<Semaphore> write_mutex_ = std::make_shared<Semaphore>(1);
};

template <typename T>
Result<std::shared_ptr<T>> SimulatedDisk::OpenContents(const std::string& path, OpenMode mode) {
  ROWAN_RETURN_IF_ERROR(DrawError());
  const std::string normal_path = NormalizePath(path);
  if (!entries_.contains(normal_path)) {
    if (mode == OpenMode::kExisting) return MakeError(ErrorCode::kNotFound, "{:?} does not exist", path);
    entries_.emplace(normal_path, std::make_shared<Contents>(T()));
  }
  const std::shared_ptr<Contents>& contents = entries_.at(normal_path);
  if (T* typed = std::get_if<T>(contents.get())) return std::shared_ptr<T>(contents, typed);
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is used both as a file and as a key-value store", path);
}

Task<Result<std::unique_ptr<File>>> SimulatedDisk::OpenFile(std::string path, OpenMode mode) {
  co_await WaitForDevice();
  ROWAN_CO_ASSIGN_OR_RETURN(auto contents, OpenContents<FileContents>(path, mode));
  co_return std::unique_ptr<File>(std::make_unique<SimulatedFile>(*this, std::move(contents)));
}

Task<Result<std::unique_ptr<KeyValueStore>>> SimulatedDisk::OpenKeyValueStore(std::string path, KeyValueStoreOptions) {
  co_await WaitForDevice();
  ROWAN_CO_ASSIGN_OR_RETURN(auto contents, OpenContents<StoreContents>(path, OpenMode::kCreateIfMissing));
  ROWAN_CO_RETURN_IF_ERROR(ImportFiles(NormalizePath(path), *contents));
  co_return std::unique_ptr<KeyValueStore>(std::make_unique<SimulatedStore>(*this, std::move(contents)));
}

Status SimulatedDisk::ImportFiles(const std::string& directory, StoreContents& store) {
  std::string bytes;
  for (const char* name : kExportedFileNames) {
    const auto file = entries_.extract(GetDirectoryPrefix(directory) + name);
    if (file.empty()) continue;
    const auto& contents = std::get<FileContents>(*file.mapped()).current();
    bytes += contents.Read(0, contents.size()).view();
  }
  if (bytes.empty()) return {};
  const auto encoding = std::string_view(bytes).substr(std::min(bytes.size(), FormatChecksum({}).size()));
  auto records = Decode<std::vector<std::pair<std::string, std::string>>>(encoding);
  if (!bytes.starts_with(FormatChecksum(encoding)) || !records.ok()) return MakeCorruptionError();
  std::vector<KeyValueUpdate> updates;
  for (auto& [key, value] : *records) updates.push_back({std::move(key), std::move(value)});
  store.Write(std::move(updates), scheduler_);
  store.Sync(store.version());
  return {};
}

SimulatedDisk::Entries SimulatedDisk::ExtractTree(const std::string& path) {
  Entries tree;
  tree.insert(entries_.extract(path));
  const std::string prefix = GetDirectoryPrefix(path);
  for (auto entry = entries_.lower_bound(prefix); entry != entries_.end() && entry->first.starts_with(prefix);) {
    tree.insert(entries_.extract(entry++));
  }
  return tree;
}

Task<Status> SimulatedDisk::Rename(std::string source_path, std::string target_path) {
  co_await WaitForDevice();
  ROWAN_CO_RETURN_IF_ERROR(DrawError());
  const std::string source = NormalizePath(source_path);
  const Entries tree = ExtractTree(source);
  if (tree.empty()) co_return MakeError(ErrorCode::kNotFound, "{:?} does not exist", source_path);
  for (const auto& [path, contents] : tree) {
    entries_[NormalizePath(target_path) + path.substr(source.size())] = contents;
  }
  co_await WaitForDevice();  // A crash may follow the effect and precede the completion.
  co_return Status();
}

Task<Status> SimulatedDisk::Remove(std::string path) {
  co_await WaitForDevice();
  ROWAN_CO_RETURN_IF_ERROR(DrawError());
  ExtractTree(NormalizePath(path));
  co_await WaitForDevice();
  co_return Status();
}

Task<Result<std::vector<std::string>>> SimulatedDisk::ListDirectory(std::string path) {
  co_await WaitForDevice();
  ROWAN_CO_RETURN_IF_ERROR(DrawError());
  const std::string prefix = GetDirectoryPrefix(NormalizePath(path));
  std::set<std::string> names;
  for (auto entry = entries_.lower_bound(prefix); entry != entries_.end() && entry->first.starts_with(prefix);
       ++entry) {
    const std::string relative_path = entry->first.substr(prefix.size());
    names.insert(relative_path.substr(0, relative_path.find('/')));
  }
  co_return std::vector(names.begin(), names.end());
}

Task<Result<DiskSpace>> SimulatedDisk::GetSpace() {
  co_await WaitForDevice();
  co_return DiskSpace{capacity_bytes_, GetAvailableBytes()};
}

void SimulatedDisk::LosePower() {
  for (const auto& [path, contents] : entries_) {
    std::visit([this](auto& typed) { typed.LosePower(scheduler_); }, *contents);
  }
}

bool SimulatedDisk::Corrupt(const std::string& path_prefix) {
  std::vector<Contents*> candidates;
  for (const auto& [path, contents] : entries_) {
    if (path.starts_with(path_prefix) && GetUsedBytes(*contents) > 0) candidates.push_back(contents.get());
  }
  if (candidates.empty()) return false;
  std::visit([this](auto& typed) { typed.Corrupt(scheduler_); },
             *candidates[scheduler_.GetRandomBelow(candidates.size())]);
  return true;
}

SimulatedDisk::Entries SimulatedDisk::CopyEntries(const Entries& entries) {
  Entries copy;
  for (const auto& [path, contents] : entries) copy.emplace(path, std::make_shared<Contents>(*contents));
  return copy;
}

Task<> SimulatedDisk::WaitForDevice() {
  while (is_stalled_) co_await clock_.Delay(100ms);
  co_await clock_.Delay(scheduler_.DrawLatency(max_latency_));
}

Status SimulatedDisk::DrawError() {
  return scheduler_.DrawBoolean(error_probability_) ? MakeError(ErrorCode::kIoError, "injected disk error") : Status();
}

uint64_t SimulatedDisk::GetUsedBytes(const Contents& contents) {
  return std::visit([](const auto& typed) { return typed.GetUsedBytes(); }, contents);
}

uint64_t SimulatedDisk::GetAvailableBytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [path, contents] : entries_) used_bytes += GetUsedBytes(*contents);
  return capacity_bytes_ - std::min(capacity_bytes_, used_bytes);
}

Status SimulatedDisk::CheckSpace(uint64_t byte_count) const {
  if (byte_count <= GetAvailableBytes()) return {};
  return MakeError(ErrorCode::kNoSpace, "no space for {} bytes on a disk of {} bytes", byte_count, capacity_bytes_);
}

}  // namespace rowan::simulator
