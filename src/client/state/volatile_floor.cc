#include "client/state/volatile_floor.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

// The content of a Record.
using RecordWords = std::array<uint64_t, 2>;

std::string GetObjectName(const std::string& key) { return fmt::format("/rowan-floor-{}-{}", geteuid(), key); }

// Any user can create the name, so the result is invalid unless this one owns the object.
FileDescriptor OpenOwnObject(const std::string& key, struct stat& attributes) {
  FileDescriptor file(shm_open(GetObjectName(key).c_str(), O_RDONLY | O_NONBLOCK, 0));
  if (file.is_valid() && fstat(file.get(), &attributes) == 0 && attributes.st_uid == geteuid()) return file;
  return {};
}

}  // namespace

struct VolatileFloor::Record {
  uint64_t volume;
  std::atomic<uint64_t> floor;
};

Version VolatileFloor::Load(const std::string& key, VolumeId volume) {
  struct stat attributes{};
  const FileDescriptor file = OpenOwnObject(key, attributes);
  RecordWords words{};
  if (!file.is_valid() || read(file.get(), words.data(), sizeof(words)) != sizeof(words)) return {};
  return words[0] == volume.value() ? Version(words[1]) : Version();
}

void VolatileFloor::Discard(const std::string& key) { shm_unlink(GetObjectName(key).c_str()); }

Result<std::unique_ptr<VolatileFloor>> VolatileFloor::Create(const std::string& key, const std::string& state_path,
                                                             VolumeId volume, Version floor) {
  static_assert(sizeof(Record) == sizeof(RecordWords));
  Discard(key);
  const std::string name = GetObjectName(key);
  const FileDescriptor file(shm_open(name.c_str(), O_RDWR | O_CREAT | O_EXCL, 0600));
  // The write also allocates the page, so that no store fails on a full file system.
  const RecordWords words{volume.value(), floor.value()};
  const std::string content = std::string(reinterpret_cast<const char*>(words.data()), sizeof(words)) + state_path;
  struct stat attributes{};
  void* address = MAP_FAILED;
  if (file.is_valid() && write(file.get(), content.data(), content.size()) == std::ssize(content) &&
      fstat(file.get(), &attributes) == 0) {
    address = mmap(nullptr, sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  }
  if (address == MAP_FAILED) return MakeSystemError(errno, fmt::format("cannot create the shared memory {:?}", name));
  return std::unique_ptr<VolatileFloor>(new VolatileFloor(key, attributes.st_ino, static_cast<Record*>(address)));
}

VolatileFloor::~VolatileFloor() { munmap(record_, sizeof(Record)); }

std::atomic<uint64_t>& VolatileFloor::value() { return record_->floor; }

void VolatileFloor::Remove() {
  struct stat attributes{};
  if (OpenOwnObject(key_, attributes).is_valid() && attributes.st_ino == inode_) Discard(key_);
}

}  // namespace rowan
