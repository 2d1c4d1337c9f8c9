#include "client/state/retained_memory.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <random>
#include <thread>

#include "base/units.h"

namespace rowan {
namespace {

using testing::ElementsAre;

class RetainedMemoryTest : public testing::Test {
 protected:
  // What a successor would find.
  std::multiset<std::string> ListValues(RecordKind kind, uint32_t scope = 0) {
    RetainedMemory successor = RetainedMemory(file_.get()).GetScope(scope);
    std::multiset<std::string> values;
    for (const RetainedRecord& record : successor.TakeInheritedRecords(kind)) values.insert(record.Load<std::string>());
    return values;
  }

  size_t MeasureResidentBytes() {
    struct stat attributes{};
    EXPECT_EQ(fstat(file_.get(), &attributes), 0);
    return attributes.st_blocks * 512;
  }

  const FileDescriptor file_ = *SharedMemory::CreateFile("test");
};

TEST_F(RetainedMemoryTest, SuccessorFindsTheLastValueOfEachRecord) {
  RetainedMemory memory(file_.get());
  memory.EnableErasure();
  RetainedRecord changed(&memory, RecordKind::kOpenFile);
  RetainedRecord erased(&memory, RecordKind::kOpenFile);
  RetainedRecord other_kind(&memory, RecordKind::kSession);
  changed.Store(std::string(5000, 'x'));
  erased.Store(std::string("erased"));
  other_kind.Store(std::string("session"));
  changed.Store(std::string("changed"));
  erased.Erase();
  // A successor that never enables erasure leaves the records to the next one.
  for (int index = 0; index < 2; ++index) {
    EXPECT_THAT(ListValues(RecordKind::kOpenFile), ElementsAre("changed"));
    EXPECT_THAT(ListValues(RecordKind::kSession), ElementsAre("session"));
  }
}

TEST_F(RetainedMemoryTest, EachScopeHasItsOwnRecords) {
  RetainedMemory memory(file_.get());
  for (const uint32_t index : {0, 1, 2}) {
    RetainedMemory scope = memory.GetScope(index);
    RetainedRecord(&scope, RecordKind::kSession).Store(std::to_string(index));
  }
  RetainedMemory successor(file_.get());
  successor.EnableErasure();
  successor.GetScope(1).DiscardInheritedRecords();
  EXPECT_THAT(ListValues(RecordKind::kSession), ElementsAre("0"));
  EXPECT_THAT(ListValues(RecordKind::kSession, 1), ElementsAre());
  EXPECT_THAT(ListValues(RecordKind::kSession, 2), ElementsAre("2"));
}

TEST_F(RetainedMemoryTest, ErasedRecordsFreeTheirPages) {
  RetainedMemory memory(file_.get());
  memory.EnableErasure();
  for (int round = 0; round < 2; ++round) {
    std::vector<RetainedRecord> records;
    for (int index = 0; index < 10'000; ++index) {
      records.emplace_back(&memory, RecordKind::kPageBaseline).Store(std::string(4096, 'x'));
    }
    EXPECT_EQ(ListValues(RecordKind::kPageBaseline).size(), records.size());
    EXPECT_GT(MeasureResidentBytes(), 39 * kMiB);
    records.clear();
    EXPECT_LT(MeasureResidentBytes(), kMiB);
  }
}

TEST_F(RetainedMemoryTest, EveryRecordIsWholeAfterItsWriterIsKilled) {
  constexpr size_t kRecordCount = 8;
  for (int round = 0; round < 100; ++round) {
    std::array<int, 2> pipe_ends{};
    ASSERT_EQ(pipe(pipe_ends.data()), 0);
    const pid_t child = fork();
    if (child == 0) {
      RetainedMemory memory(file_.get());
      std::vector<RetainedRecord> records = memory.TakeInheritedRecords(RecordKind::kOpenFile);
      while (records.size() < kRecordCount) records.emplace_back(&memory, RecordKind::kOpenFile).Store(std::string());
      close(pipe_ends[1]);
      for (std::minstd_rand random(round + 1);;) {
        const size_t size = random() % 3000;
        records[random() % kRecordCount].Store(std::string(size, static_cast<char>(size)));
      }
    }
    ASSERT_GT(child, 0);
    close(pipe_ends[1]);
    char byte = 0;
    EXPECT_EQ(read(FileDescriptor(pipe_ends[0]).get(), &byte, 1), 0);
    std::this_thread::sleep_for(1ms);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    const std::multiset<std::string> values = ListValues(RecordKind::kOpenFile);
    ASSERT_EQ(values.size(), kRecordCount);
    for (const std::string& value : values) {
      ASSERT_EQ(value, std::string(value.size(), static_cast<char>(value.size())));
    }
  }
}

}  // namespace
}  // namespace rowan
