#include <fcntl.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <optional>
#include <thread>

#include "base/checksum.h"
#include "runtime/file_descriptor.h"
#include "runtime/log_appender.h"
#include "runtime/record_file.h"
#include "unit/runtime/posix_fixture.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class DiskTest : public PosixFixture {
 protected:
  std::unique_ptr<File> CreateFile(std::string path) {
    return *RunTask(disk().OpenFile(std::move(path), Disk::OpenMode::kCreateIfMissing));
  }

  void DropCache(const std::string& path, off_t offset) {
    const FileDescriptor file(open(GetPath(path).c_str(), O_RDONLY));
    ASSERT_EQ(posix_fadvise(file.get(), offset, 0, POSIX_FADV_DONTNEED), 0);
  }

  static Task<> ReadUntil(File& file, const bool& condition) {
    while (!condition) EXPECT_TRUE((co_await file.Read(0, 1)).ok());
  }
};

TEST_F(DiskTest, ReadsCachedUncachedAndPartlyCachedRanges) {
  const std::string content = GenerateBytes(5 * kMiB);
  const auto file = CreateFile("a/b/file");
  ASSERT_EQ(RunTask(file->Write(0, Buffer::Copy(content), Durability::kSynced)), Status());
  for (const off_t cached_size : {5 * kMiB, 2 * kMiB, 0UL}) {
    DropCache("a/b/file", cached_size);
    EXPECT_TRUE(RunTask(file->Read(kMiB + 7, 2 * kMiB))->view() == content.substr(kMiB + 7, 2 * kMiB));
  }
  EXPECT_TRUE(RunTask(file->Read(0, SIZE_MAX))->view() == content);
}

TEST_F(DiskTest, AnUncachedWriteReplacesCachedPages) {
  const auto file = CreateFile("file");
  ASSERT_EQ(RunTask(file->Write(0, Buffer::AllocateZeroed(8 * kMiB), Durability::kSynced)), Status());
  // The last two are not whole pages, which only the buffered fallback can write.
  for (const auto& [offset, size] : {std::pair<size_t, size_t>{kPageBytes, 9 * kMiB}, {7, kMiB}, {0, 100}}) {
    const Buffer content = Buffer::Copy(GenerateBytes(size));
    ASSERT_EQ(RunTask(file->WriteUncached(offset, content, Durability::kSynced)), Status());
    EXPECT_TRUE(*RunTask(file->Read(offset, size)) == content);
  }
}

TEST_F(DiskTest, AnAppenderContinuesALogAtAnyOffset) {
  for (const CachePolicy policy : {CachePolicy::kCached, CachePolicy::kUncached}) {
    const std::shared_ptr<File> file = CreateFile(fmt::format("log-{}", static_cast<int>(policy)));
    std::string expected;
    for (int opening = 0; opening < 3; ++opening) {
      LogAppender appender(file, policy, Buffer::Copy(expected));
      for (const size_t size : {size_t{1}, kPageBytes - 1, size_t{5000}, 3 * kMiB + 7, size_t{100}}) {
        const std::string bytes = GenerateBytes(size);
        const uint64_t file_size = appender.GetFileSizeAfter(size, 20000);
        ASSERT_EQ(RunTask(appender.Append(Buffer::Copy(bytes), 20000)), Status());
        expected += bytes;
        EXPECT_EQ(appender.offset(), expected.size());
        EXPECT_TRUE(RunTask(file->Read(0, SIZE_MAX))->view() ==
                    expected + std::string(file_size - expected.size(), '\0'));
      }
    }
  }
}

// A reader may cache the old content of a page while a direct write adds a record to it.
TEST_F(DiskTest, AConcurrentReaderLeavesNoStalePageAfterAnUncachedAppend) {
  const std::shared_ptr<File> file = CreateFile("log");
  const FileDescriptor descriptor(open(GetPath("log").c_str(), O_RDONLY));
  const std::jthread reader([&](const std::stop_token& stop) {
    std::string bytes(64 * kKiB, '\0');
    while (!stop.stop_requested()) std::ignore = pread(descriptor.get(), bytes.data(), bytes.size(), 0);
  });
  LogAppender appender(file, CachePolicy::kUncached);
  std::string expected;
  for (uint32_t seed = 1; seed <= 100; ++seed) {
    const std::string record = GenerateBytes(500, seed);
    ASSERT_EQ(RunTask(appender.Append(Buffer::Copy(record), 20000)), Status());
    expected += record;
    ASSERT_TRUE(RunTask(file->Read(0, expected.size()))->view() == expected) << "after record " << seed;
  }
}

TEST_F(DiskTest, ManyUncachedReadsCompleteOrAreCancelled) {
  constexpr size_t kReadSize = 8 * kKiB;
  const Buffer content = Buffer::Copy(GenerateBytes(2000 * kReadSize));
  const auto file = CreateFile("file");
  ASSERT_EQ(RunTask(file->Write(0, content, Durability::kSynced)), Status());
  DropCache("file", 0);
  std::vector<Task<Result<Buffer>>> reads;
  for (size_t end = content.size(); end > 0; end -= kReadSize) reads.push_back(file->Read(end - kReadSize, kReadSize));
  size_t offset = content.size();
  for (const Result<Buffer>& read : RunTask(RunAll(std::move(reads)))) {
    ASSERT_TRUE(*read == content.Slice(offset -= kReadSize, kReadSize));
  }
  DropCache("file", 0);
  StartAndCancel(file->Read(0, kMiB));
}

TEST_F(DiskTest, ReadsAreShortOnlyAtTheEnd) {
  const auto file = CreateFile("file");
  ASSERT_EQ(RunTask(file->Write(2, Buffer::Copy("abcd"), Durability::kBuffered)), Status());
  EXPECT_EQ(file->GetSize(), 6);
  EXPECT_EQ(RunTask(file->Read(1, 100))->view(), std::string_view("\0abcd", 5));
  EXPECT_EQ(RunTask(file->Read(50, 100))->view(), "");
  ASSERT_EQ(RunTask(file->Truncate(3)), Status());
  ASSERT_EQ(RunTask(file->Sync()), Status());
  EXPECT_EQ(RunTask(file->Read(2, 100))->view(), "a");
}

TEST_F(DiskTest, WritesMoreBuffersThanOneSystemCallTakes) {
  BufferList data;
  for (int index = 0; index < 3000; ++index) data.Append(Buffer::Copy(std::to_string(index)));
  ASSERT_EQ(RunTask(CreateFile("file")->Write(0, data, Durability::kSynced)), Status());
  EXPECT_EQ(ReadHostFile("file"), data.Flatten().view());
}

TEST_F(DiskTest, ConcurrentSyncedWritesAllComplete) {
  const Buffer content = Buffer::Copy(GenerateBytes(6400));
  const auto file = CreateFile("file");
  std::vector<Task<Status>> writes;
  for (size_t offset = 0; offset < content.size(); offset += 100) {
    writes.push_back(file->Write(offset, content.Slice(offset, 100), Durability::kSynced));
  }
  EXPECT_THAT(RunTask(RunAll(std::move(writes))), testing::Each(Status()));
  EXPECT_EQ(ReadHostFile("file"), content.view());
}

TEST_F(DiskTest, CancelledOperationsOutliveTheirFileAndBuffers) {
  auto file = CreateFile("file");
  StartAndCancel(file->Write(0, Buffer::AllocateZeroed(4 * kMiB), Durability::kSynced));
  StartAndCancel(file->Read(0, 4 * kMiB));
  StartAndCancel(disk().OpenKeyValueStore("store", {}));
  file.reset();
  RestartRuntime();
  EXPECT_EQ(CreateFile("file")->GetSize(), 4 * kMiB);
  EXPECT_TRUE(RunTask(disk().OpenKeyValueStore("store", {})).ok());
}

TEST_F(DiskTest, CachedReadsDoNotStarveTimers) {
  WriteHostFile("file", "x");
  const auto file = CreateFile("file");
  bool has_fired = false;
  const Timer timer(*runtime_, runtime_->Now(), [&] { has_fired = true; });
  RunTask(ReadUntil(*file, has_fired));
  EXPECT_TRUE(has_fired);
}

TEST_F(DiskTest, RenamesListsAndRemoves) {
  EXPECT_EQ(RunTask(disk().OpenFile("a/z", Disk::OpenMode::kExisting)).code(), ErrorCode::kNotFound);
  const auto open_file = CreateFile("a/z");
  CreateFile("a/y");
  ASSERT_EQ(RunTask(disk().Rename("a/y", "a/b/c")), Status());
  EXPECT_THAT(*RunTask(disk().ListDirectory("a")), ElementsAre("b", "z"));
  EXPECT_EQ(RunTask(disk().Rename("a/y", "a/x")).code, ErrorCode::kNotFound);
  EXPECT_EQ(RunTask(disk().Remove("a")), Status());
  EXPECT_EQ(RunTask(disk().Remove("a/z")), Status());
  EXPECT_THAT(*RunTask(disk().ListDirectory("a")), IsEmpty());
  EXPECT_THAT(*RunTask(disk().ListDirectory("")), IsEmpty());
  EXPECT_EQ(RunTask(disk().GetSpace())->total_bytes, std::filesystem::space(directory_).capacity);
}

TEST_F(DiskTest, RefusesLockedDataDirectory) {
  const Status status = PosixRuntime::Create({.data_directory = directory_}).status();
  EXPECT_EQ(status.code, ErrorCode::kBusy);
  EXPECT_THAT(status.message, HasSubstr(directory_));
}

TEST_F(DiskTest, WaitsForTheWritesOfAPreviousProcess) {
  runtime_.reset();
  // The lock that a killed process's ring retains.
  FileDescriptor directory(open(directory_.c_str(), O_RDONLY | O_CLOEXEC));
  const struct flock lock{.l_type = F_RDLCK};
  ASSERT_EQ(fcntl(directory.get(), F_OFD_SETLK, &lock), 0);
  std::atomic<bool> has_completed = false;
  const std::jthread predecessor([&] {
    std::this_thread::sleep_for(100ms);
    has_completed = true;
    directory = FileDescriptor();
  });
  RestartRuntime();
  EXPECT_TRUE(has_completed);
}

// A killed mount's ring outlives it while one of its threads waits for the successor's reply.
TEST_F(DiskTest, RingRetainsTheWriteLockOnlyAfterASyncedWrite) {
  const auto count_retained_files = [] {
    std::optional<int> total_count;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fdinfo")) {
      std::ifstream fields(entry.path());
      for (std::string word; fields >> word;) {
        if (int count = 0; word == "UserFiles:" && fields >> count) total_count = total_count.value_or(0) + count;
      }
    }
    return total_count;
  };
  const auto file = CreateFile("page");
  const Buffer page = Buffer::Copy(std::string(kPageBytes, 'x'));
  ASSERT_TRUE(RunTask(file->WriteUncachedOnWorker(0, page)).ok());
  ASSERT_TRUE(RunTask(file->ReadUncached(0, kPageBytes)).ok());
  ASSERT_TRUE(RunTask(file->WriteUncached(0, page, Durability::kBuffered)).ok());
  const std::optional<int> initial_count = count_retained_files();
  ASSERT_TRUE(RunTask(file->WriteUncached(0, page, Durability::kSynced)).ok());
  // Without io_uring or direct I/O, neither has a value.
  EXPECT_EQ(initial_count.value_or(0), 0);
  EXPECT_EQ(count_retained_files(), initial_count ? std::optional(1) : std::nullopt);
}

using RecordFileTest = PosixFixture;

TEST_F(RecordFileTest, ReplacesTheValueDespiteALeftoverTemporaryFile) {
  EXPECT_EQ(RunTask(LoadRecord<uint64_t>(disk(), "record")).code(), ErrorCode::kNotFound);
  ASSERT_EQ(RunTask(SaveRecord(disk(), "record", UINT64_MAX)), Status());
  WriteHostFile("record.tmp", GenerateBytes(100));
  ASSERT_EQ(RunTask(SaveRecord(disk(), "record", uint64_t{7})), Status());
  EXPECT_EQ(*RunTask(LoadRecord<uint64_t>(disk(), "record")), 7);
}

TEST_F(RecordFileTest, DetectsEveryTruncationAndChangedByte) {
  ASSERT_EQ(RunTask(SaveRecordBytes(disk(), "record", "value")), Status());
  const std::string original = ReadHostFile("record");
  for (size_t index = 0; index < original.size(); ++index) {
    std::string changed = original;
    changed[index] ^= 1;
    for (const std::string& content : {changed, original.substr(0, index)}) {
      WriteHostFile("record", content);
      EXPECT_EQ(RunTask(LoadRecordBytes(disk(), "record")).code(), ErrorCode::kCorrupt) << index;
    }
  }
}

TEST_F(RecordFileTest, PaddedAndUnpaddedRecordsReplaceEachOther) {
  const auto file = *RunTask(disk().OpenFile("record", Disk::OpenMode::kCreateIfMissing));
  for (const std::string& value : {std::string("value"), std::string(), std::string(300, '\0')}) {
    ASSERT_EQ(RunTask(OverwriteRecordPage(*file, value)), Status());
    EXPECT_EQ(file->GetSize(), kPageBytes);
    EXPECT_EQ(*RunTask(LoadRecordBytes(disk(), "record")), value);
    ASSERT_EQ(RunTask(OverwriteRecordBytes(*file, value + "x")), Status());
    EXPECT_EQ(*RunTask(LoadRecordBytes(disk(), "record")), value + "x");
  }
}

TEST_F(RecordFileTest, RefusesUnknownFormatVersion) {
  const std::string body = "\x03value";
  std::string content = "ROWANREC";
  for (int shift = 0; shift < 64; shift += 8) content += static_cast<char>(ComputeChecksum(body) >> shift);
  WriteHostFile("record", content + body);
  const Status status = RunTask(LoadRecordBytes(disk(), "record")).status();
  EXPECT_EQ(status.code, ErrorCode::kNotSupported);
  EXPECT_THAT(status.message, HasSubstr("version 3"));
}

}  // namespace
}  // namespace rowan
