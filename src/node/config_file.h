// Strict reading of TOML files. A caller reads every key that it knows; Finish then reports the first wrong value,
// missing key or unknown key, with its file and line.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"

namespace rowan {

// Dotted keys and their values in TOML syntax.
using Settings = std::map<std::string, std::string>;

// A table of a file. Copies share the file. Keys may be dotted; Read leaves `value` unchanged if the key is absent.
class ConfigTable {
 public:
  static Result<ConfigTable> Load(const std::string& path);
  // `path` is for messages and relative paths.
  static Result<ConfigTable> Parse(std::string_view text, const std::string& path);

  void Require(std::initializer_list<std::string_view> keys) const;
  void Read(std::string_view key, std::string& value) const;
  void Read(std::string_view key, bool& value) const;
  void Read(std::string_view key, uint32_t& value) const;
  // A number of seconds, or a string for ParseDuration.
  void Read(std::string_view key, Duration& value) const;
  // A number of bytes, or a string for ParseSize.
  void ReadSize(std::string_view key, uint64_t& value) const;
  // Makes the path absolute, relative to the file's directory.
  void ReadPath(std::string_view key, std::string& value) const;
  // Reads a string, and reports the error of `parse` at the key's line.
  void ReadWith(std::string_view key, const std::function<Status(const std::string& text)>& parse) const;

  // Empty if the key is absent.
  ConfigTable GetTable(std::string_view key) const;
  std::vector<ConfigTable> GetTables(std::string_view key) const;
  // Every value in this table and its subtables. They do not count as read.
  Settings GetSettings() const;

  // Records an error at this table's line.
  void Fail(std::string_view message) const;
  Status Finish() const;

 private:
  struct Document;
  ConfigTable(std::shared_ptr<Document> document, size_t table_index)
      : document_(std::move(document)), table_index_(table_index) {}

  std::shared_ptr<Document> document_;
  size_t table_index_;
};

// `text` as a TOML string.
std::string QuoteTomlString(std::string_view text);

}  // namespace rowan
