// One client writes increasing values to a counter, one at a time. A value that it has abandoned cannot apply after a
// later one (I4), also across a restart. So no read may return less than was acknowledged or read before it began (I5).
#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "simulation/workload.h"

namespace rowan {
namespace {

constexpr ByteRange kDataRange{4000, 200};

// Where the value is kept.
enum class CounterKind : uint8_t {
  kData,       // The write id of kDataRange.
  kAttribute,  // The file's user id.
  kSize,       // The file's size.
  kRename,     // The user id of the file that was last renamed onto the name.
  kEntry,      // The highest number among the names in a directory, from which older names are removed.
};

struct Counter {
  CounterKind kind = CounterKind::kData;
  std::string writer_name;
  std::string name;
  InodeId inode;
  bool is_being_written = false;
  uint32_t last_started_value = 0;
  uint32_t known_value = 0;
  std::set<uint64_t> failed_values;
  // Of kEntry: the values whose names were acknowledged as created and not touched since, and as removed.
  std::set<uint32_t> present_values;
  std::set<uint32_t> removed_values;
  Version known_version;  // Of kEntry: the highest content_version of the directory that was acknowledged or read.
};

class CounterWorkload final : public Workload {
 public:
  CounterWorkload(WorkloadContext& context, const std::vector<std::string>& writer_names)
      : context_(context), random_(context.random()) {
    for (const std::string& writer_name : writer_names) {
      for (int kind = 0; kind <= static_cast<int>(CounterKind::kEntry); ++kind) {
        counters_.push_back({static_cast<CounterKind>(kind), writer_name, fmt::format("{}.{}", writer_name, kind)});
      }
    }
  }

  Task<> SetUp(SimulatedClient& client) override {
    for (Counter& counter : counters_) {
      const uint32_t type = counter.kind == CounterKind::kEntry ? S_IFDIR : S_IFREG;
      counter.inode = (co_await client.volume().Mutate(CreateInode{kRootInode, counter.name, type}))->attributes->inode;
    }
  }

  Task<> RunWrite(SimulatedClient& client) override {
    std::vector<Counter*> candidates;
    for (Counter& counter : counters_) {
      if (counter.writer_name == client.host().name() && !counter.is_being_written) candidates.push_back(&counter);
    }
    if (candidates.empty()) co_return;
    Counter& counter = *random_.Choose(candidates);
    counter.is_being_written = true;
    const absl::Cleanup finish = [&] { counter.is_being_written = false; };
    // As when a signal interrupts the application.
    while (random_.DrawBoolean(0.2)) {
      std::ignore =
          co_await RunWithTimeout(client.runtime(), random_.DrawDuration(50us, 1s), Increment(client, counter));
    }
    // In a burst, each change returns the leases that the previous one brought, and reads in between use them.
    do {
      context_.CheckStatus(client, "increment of " + counter.name, co_await Increment(client, counter));
      if (random_.DrawBoolean()) co_await CheckCounter(client, counter);
    } while (counter.kind == CounterKind::kEntry && !context_.is_stopping && random_.DrawBoolean(0.6));
  }

  Task<> RunRead(SimulatedClient& client) override {
    const bool reads_last_change = last_changed_ != nullptr && random_.DrawBoolean();
    return CheckCounter(client,
                        reads_last_change ? *last_changed_ : counters_[random_.DrawInteger(0, counters_.size() - 1)]);
  }

  Task<> Verify(SimulatedClient& client) override {
    for (Counter& counter : counters_) co_await CheckCounter(client, counter);
  }

 private:
  Task<Status> Increment(SimulatedClient& client, Counter& counter) {
    const uint32_t value = ++counter.last_started_value;
    const Result<MutationResult> result = co_await WriteValue(client, counter, value);
    const Status status = result.status();
    if (GetCallOutcome(status) == CallOutcome::kFailed) {
      counter.failed_values.insert(value);
      if (counter.known_value == value) {
        context_.ReportViolation(client, fmt::format("{}: value {} failed after it was read", counter.name, value));
      }
    }
    ROWAN_CO_RETURN_IF_ERROR(status);
    counter.known_value = value;
    last_changed_ = &counter;
    context_.change_acknowledged.NotifyAll();
    if (counter.kind != CounterKind::kEntry) co_return {};

    counter.present_values.insert(value);
    counter.known_version = std::max(counter.known_version, result->version);
    if (counter.present_values.size() < 3) co_return {};
    const uint32_t oldest = counter.present_values.extract(counter.present_values.begin()).value();
    ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(RemoveEntry{counter.inode, std::to_string(oldest)}));
    counter.removed_values.insert(oldest);
    context_.change_acknowledged.NotifyAll();
    co_return {};
  }

  static Task<Result<MutationResult>> WriteValue(SimulatedClient& client, const Counter& counter, uint32_t value) {
    VolumeClient& volume = client.volume();
    switch (counter.kind) {
      case CounterKind::kData:
        co_return co_await client.WritePattern(counter.inode, kDataRange, value);
      case CounterKind::kAttribute:
        co_return co_await volume.Mutate(SetAttributes{.inode = counter.inode, .user_id = value});
      case CounterKind::kSize:
        co_return co_await volume.Mutate(SetAttributes{.inode = counter.inode, .size = value});
      case CounterKind::kEntry:
        co_return co_await volume.Mutate(CreateInode{counter.inode, std::to_string(value), S_IFREG});
      case CounterKind::kRename:
        break;
    }
    const std::string temporary_name = fmt::format("{}.{}", counter.name, value);
    ROWAN_CO_RETURN_IF_ERROR(co_await volume.Mutate(CreateInode{kRootInode, temporary_name, S_IFREG, 0, value}));
    co_return co_await volume.Mutate(RenameEntry{kRootInode, temporary_name, kRootInode, counter.name});
  }

  Task<Result<uint64_t>> ReadValue(ViewReader& reader, const Counter& counter) {
    if (counter.kind == CounterKind::kEntry) {
      ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page, co_await reader.RunQuery(ReadDirectoryQuery{counter.inode}));
      uint64_t value = 0;
      for (const DirectoryEntry& entry : page.entries) value = std::max<uint64_t>(value, std::stoul(entry.name));
      co_return value;
    }
    if (counter.kind == CounterKind::kData || (counter.kind == CounterKind::kSize && random_.DrawBoolean())) {
      ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await reader.Read(counter.inode, {0, 8 * kKiB}));
      if (counter.kind == CounterKind::kSize || data.empty()) co_return data.size();
      const std::vector<PatternRun> runs = ParsePattern(data.Flatten().view(), 0);
      co_return runs.back().length == kDataRange.length ? runs.back().write_id : kGarbageWriteId;
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes,
                              co_await (counter.kind == CounterKind::kRename || random_.DrawBoolean()
                                            ? reader.RunQuery(LookupQuery{kRootInode, counter.name})
                                            : reader.RunQuery(GetAttributesQuery{counter.inode})));
    co_return counter.kind == CounterKind::kSize ? attributes.size : attributes.user_id;
  }

  Task<> CheckCounter(SimulatedClient& client, Counter& counter) {
    if (counter.kind == CounterKind::kEntry) {
      co_await CheckDirectoryVersion(client, counter);
      co_await CheckEntry(client, counter);
    }
    const uint32_t min_value = counter.known_value;
    const Result<uint64_t> value = co_await ReadValue(client.reader(), counter);
    if (!context_.CheckStatus(client, "read of " + counter.name, value.status())) co_return;
    if (*value < min_value || *value > counter.last_started_value || counter.failed_values.contains(*value)) {
      context_.ReportViolation(client, fmt::format("{} is {}; expected a value from {} to {} that has not failed",
                                                   counter.name, *value, min_value, counter.last_started_value));
    }
    counter.known_value = std::max<uint32_t>(counter.known_value, *value);
  }

  // A path walk asks for these attributes first, and their lease also keeps the directory's listing fresh.
  Task<> CheckDirectoryVersion(SimulatedClient& client, Counter& counter) {
    const Version min_version = counter.known_version;
    const Result<Attributes> directory = co_await client.reader().RunQuery(GetAttributesQuery{counter.inode});
    if (!context_.CheckStatus(client, "getattr of " + counter.name, directory.status())) co_return;
    if (directory->content_version < min_version) {
      context_.ReportViolation(client, fmt::format("{} has content_version {}; expected at least {}", counter.name,
                                                   directory->content_version, min_version));
    }
    counter.known_version = std::max(counter.known_version, directory->content_version);
  }

  // Also looks up the next name, so that its absence is cached when it is created.
  Task<> CheckEntry(SimulatedClient& client, const Counter& counter) {
    const uint32_t value = counter.last_started_value + 1 - random_.DrawInteger(0, 3);
    const bool was_present = counter.present_values.contains(value);
    const bool was_removed = counter.removed_values.contains(value);
    const Status status =
        (co_await client.reader().RunQuery(LookupQuery{counter.inode, std::to_string(value)})).status();
    if (status.code != ErrorCode::kNotFound && !context_.CheckStatus(client, "lookup", status)) co_return;
    if (status.ok() ? was_removed : was_present && counter.present_values.contains(value)) {
      context_.ReportViolation(client, fmt::format("stale lookup of {}/{}: {}", counter.name, value, status));
    }
  }

  WorkloadContext& context_;
  RandomSource& random_;
  std::vector<Counter> counters_;
  Counter* last_changed_ = nullptr;
};

}  // namespace

std::unique_ptr<Workload> MakeCounterWorkload(WorkloadContext& context, std::vector<std::string> writer_names) {
  return std::make_unique<CounterWorkload>(context, writer_names);
}

}  // namespace rowan
