#include "runtime/posix/rocksdb_export.h"

#include <fcntl.h>
#include <rocksdb/utilities/checkpoint.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <filesystem>

#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

constexpr std::string_view kDirectoryPrefix = "export-";

void RemoveDirectory(const std::string& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
}

Result<Buffer> ReadRange(const std::string& path, uint64_t offset, size_t length) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  Buffer data = Buffer::Allocate(length);
  const ssize_t count =
      file.is_valid() ? pread(file.get(), data.mutable_span().data(), length, static_cast<off_t>(offset)) : -1;
  if (count == static_cast<ssize_t>(length)) return data;
  return MakeError(ErrorCode::kIoError, "cannot read {} bytes at offset {} of {:?}: {}", length, offset, path,
                   count < 0 ? std::strerror(errno) : "the file is too short");
}

class RocksDbExport final : public KeyValueExport {
 public:
  RocksDbExport(RocksDbFiles links, WorkerPool& readers, TableVerifier verify_table)
      : links_(std::move(links)), readers_(readers), verify_table_(std::move(verify_table)) {}
  // Removing large files blocks.
  ~RocksDbExport() override {
    readers_.Submit([directory = std::move(links_.directory)] {});
  }

  const std::vector<ExportedFile>& files() const override { return links_.files; }

  Task<Result<Buffer>> Read(size_t file_index, uint64_t offset, size_t length) override {
    return readers_.Run([directory = links_.directory, name = files()[file_index].name, offset, length,
                         verify_table = verify_table_]() -> Result<Buffer> {
      const std::string path = fmt::format("{}/{}", *directory, name);
      // RocksDB verifies the other files when it opens the copy.
      if (offset == 0 && path.ends_with(".sst")) ROWAN_RETURN_IF_ERROR(verify_table(path));
      return ReadRange(path, offset, length);
    });
  }

 private:
  RocksDbFiles links_;
  WorkerPool& readers_;
  const TableVerifier verify_table_;
};

}  // namespace

Result<RocksDbFiles> LinkRocksDbFiles(rocksdb::DB& database, uint64_t export_id) {
  const std::string directory = fmt::format("{}/{}{}", database.GetName(), kDirectoryPrefix, export_id);
  RocksDbFiles links{{new std::string(directory), [](const std::string* path) {
                        RemoveDirectory(*path);
                        delete path;
                      }}};
  rocksdb::Checkpoint* created = nullptr;
  rocksdb::Status status = rocksdb::Checkpoint::Create(&database, &created);
  const std::unique_ptr<rocksdb::Checkpoint> checkpoint(created);
  if (status.ok()) status = checkpoint->CreateCheckpoint(directory);
  std::vector<rocksdb::Env::FileAttributes> attributes;
  if (status.ok()) status = database.GetEnv()->GetChildrenFileAttributes(directory, &attributes);
  if (!status.ok()) {
    return MakeError(ErrorCode::kIoError, "cannot create the export {:?}: {}", directory, status.ToString());
  }
  for (const auto& [name, size] : attributes) links.files.push_back({name, size});
  return links;
}

std::unique_ptr<KeyValueExport> MakeRocksDbExport(RocksDbFiles files, WorkerPool& readers, TableVerifier verify_table) {
  return std::make_unique<RocksDbExport>(std::move(files), readers, std::move(verify_table));
}

void RemoveRocksDbExports(const std::string& directory, std::span<const std::string> file_names) {
  for (const std::string& name : file_names) {
    if (name.starts_with(kDirectoryPrefix)) RemoveDirectory(fmt::format("{}/{}", directory, name));
  }
}

}  // namespace rowan
