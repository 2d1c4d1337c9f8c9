#include "runtime/process_stack.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <elf.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <string>
#include <thread>

#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxReadBytes = 8 << 20;
constexpr auto kPollInterval = std::chrono::microseconds(50);
constexpr int kMaxPollCount = 20'000;

struct AddressRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Returns no elements unless all `byte_count` bytes can be read.
template <typename Element>
std::vector<Element> ReadArray(const FileDescriptor& file, uint64_t offset, uint64_t byte_count) {
  if (byte_count > kMaxReadBytes || byte_count % sizeof(Element) != 0) return {};
  std::vector<Element> elements(byte_count / sizeof(Element));
  const ssize_t read_bytes = pread(file.get(), elements.data(), byte_count, static_cast<off_t>(offset));
  if (read_bytes != static_cast<ssize_t>(byte_count)) return {};
  return elements;
}

// Returns the range of the first line of `maps`, the text of /proc/PID/maps, that contains `name`; or an empty range.
AddressRange FindMapping(std::string_view maps, std::string_view name) {
  const size_t name_offset = maps.find(name);
  if (name_offset == std::string_view::npos) return {};
  const std::string_view line = maps.substr(maps.rfind('\n', name_offset) + 1);
  const std::pair<std::string, std::string> bounds = absl::StrSplit(std::string(line.substr(0, line.find(' '))), '-');
  AddressRange range;
  const bool is_valid =
      absl::SimpleHexAtoi(bounds.first, &range.begin) && absl::SimpleHexAtoi(bounds.second, &range.end);
  return is_valid ? range : AddressRange{};
}

// Returns 0 on failure.
uint64_t ReadStackPointer(pid_t process_id) {
  std::string text = ReadProcessFile(process_id, "syscall");
  // The thread may have been preempted between queuing its request and blocking.
  for (int poll_count = 0; text.starts_with("running") && poll_count < kMaxPollCount; ++poll_count) {
    std::this_thread::sleep_for(kPollInterval);
    text = ReadProcessFile(process_id, "syscall");
  }
  constexpr size_t kStackPointerIndex = 7;  // After the system call's number and its six arguments.
  const std::vector<std::string> fields = absl::StrSplit(text, ' ');
  uint64_t address = 0;
  return fields.size() > kStackPointerIndex && absl::SimpleHexAtoi(fields[kStackPointerIndex], &address) ? address : 0;
}

// Returns the ranges, relative to the load address, of those `names` that the ELF file `library` exports.
std::map<std::string_view, AddressRange> FindExportedFunctions(const FileDescriptor& library,
                                                               std::span<const std::string_view> names) {
  const auto header = ReadArray<Elf64_Ehdr>(library, 0, sizeof(Elf64_Ehdr));
  if (header.empty()) return {};
  const auto sections = ReadArray<Elf64_Shdr>(library, header[0].e_shoff, header[0].e_shnum * sizeof(Elf64_Shdr));
  const auto symbol_table = std::ranges::find(sections, Elf64_Word{SHT_DYNSYM}, &Elf64_Shdr::sh_type);
  if (symbol_table == sections.end() || symbol_table->sh_link >= sections.size()) return {};
  const Elf64_Shdr& string_table = sections[symbol_table->sh_link];
  auto strings = ReadArray<char>(library, string_table.sh_offset, string_table.sh_size);
  strings.push_back('\0');
  std::map<std::string_view, AddressRange> functions;
  for (const Elf64_Sym& symbol : ReadArray<Elf64_Sym>(library, symbol_table->sh_offset, symbol_table->sh_size)) {
    if (symbol.st_size == 0 || symbol.st_name >= strings.size()) continue;
    const auto name = std::ranges::find(names, std::string_view(&strings[symbol.st_name]));
    if (name != names.end()) functions[*name] = {.begin = symbol.st_value, .end = symbol.st_value + symbol.st_size};
  }
  return functions;
}

}  // namespace

Result<std::vector<std::string_view>> FindFunctionsOnStack(pid_t process_id, std::string_view library_name,
                                                           std::span<const std::string_view> function_names) {
  const std::string maps = ReadProcessFile(process_id, "maps");
  const uint64_t stack_pointer = ReadStackPointer(process_id);
  const auto stack = ReadArray<uint64_t>(OpenProcessFile(process_id, "mem"), stack_pointer,
                                         FindMapping(maps, " [stack]\n").end - stack_pointer);
  if (stack.empty()) return MakeError(ErrorCode::kIoError, "cannot read the stack of process {}", process_id);

  // Unlike its path, map_files leads to the mapped library even after a package upgrade has replaced it.
  const AddressRange library = FindMapping(maps, library_name);
  const auto functions = FindExportedFunctions(
      OpenProcessFile(process_id, fmt::format("map_files/{:x}-{:x}", library.begin, library.end)), function_names);
  for (const std::string_view name : function_names) {
    if (functions.contains(name)) continue;
    return MakeError(ErrorCode::kNotFound, "cannot find function {} in {} of process {}", name, library_name,
                     process_id);
  }

  std::vector<std::string_view> found_names;
  for (const uint64_t word : stack) {
    for (const auto& [name, range] : functions) {
      // A function's first address is a function pointer, not a return address.
      if (word > library.begin + range.begin && word < library.begin + range.end) found_names.push_back(name);
    }
  }
  return found_names;
}

}  // namespace rowan
