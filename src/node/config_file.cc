#include "node/config_file.h"

#include <toml++/toml.h>

#include <filesystem>
#include <set>
#include <sstream>

#include "base/quantities.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

constexpr size_t kMaxConfigBytes = 16 * kMiB;

std::string FormatValue(const toml::node& node) {
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

void CollectSettings(const toml::table& table, const std::string& prefix, Settings& settings) {
  for (const auto& [key, node] : table) {
    const std::string name = prefix + std::string(key.str());
    if (node.is_table()) {
      CollectSettings(*node.as_table(), name + ".", settings);
    } else {
      settings[name] = FormatValue(node);
    }
  }
}

}  // namespace

struct ConfigTable::Document {
  // Marks the node as read. Null if it is absent.
  const toml::node* Find(size_t table_index, std::string_view key) {
    const toml::node* node = tables[table_index]->at_path(key).node();
    read_nodes.insert(node);
    return node;
  }

  size_t AddTable(const toml::table* table) {
    tables.push_back(table != nullptr ? table : &empty_table);
    return tables.size() - 1;
  }

  Status MakeErrorAt(const toml::node& node, std::string_view message) const {
    return MakeError(ErrorCode::kInvalidArgument, "{} line {}: {}", path, std::max(node.source().begin.line, 1U),
                     message);
  }

  void Fail(const toml::node& node, std::string_view message) {
    if (first_error.ok()) first_error = MakeErrorAt(node, message);
  }

  void FailType(const toml::node& node, std::string_view key, std::string_view expected) {
    const std::string actual = node.is_value() ? FormatValue(node) : node.is_table() ? "a table" : "an array";
    Fail(node, fmt::format("{} must be {}, not {}", key, expected, actual));
  }

  // For values that may be written as a number or as a string with a unit.
  template <typename T>
  void ReadQuantity(const toml::node* node, std::string_view key, Result<T> (*parse)(std::string_view), T& value) {
    if (node == nullptr) return;
    if (!node->is_string() && !node->is_number()) return FailType(*node, key, "a number or a string");
    const Result<T> result = parse(node->is_string() ? node->as_string()->get() : FormatValue(*node));
    if (!result.ok()) return Fail(*node, fmt::format("{}: {}", key, result.status()));
    value = *result;
  }

  Status FindUnknownKey(const toml::table& table, const std::string& prefix) const {
    for (const auto& [key, node] : table) {
      const std::string name = prefix + std::string(key.str());
      if (node.is_table()) {
        ROWAN_RETURN_IF_ERROR(FindUnknownKey(*node.as_table(), name + "."));
      } else if (!read_nodes.contains(&node)) {
        return MakeErrorAt(node, fmt::format("unknown key {:?}", name));
      } else if (node.is_array_of_tables()) {
        for (const auto& element : *node.as_array()) ROWAN_RETURN_IF_ERROR(FindUnknownKey(*element.as_table(), ""));
      }
    }
    return {};
  }

  std::string path;
  toml::table root;
  const toml::table empty_table;
  std::vector<const toml::table*> tables{&root};
  std::set<const toml::node*> read_nodes;
  Status first_error;
  // Reported last, because a misspelled key is both unknown and missing, and the former has the useful line.
  Status first_missing_key;
};

namespace {

// toml++ limits the nesting of values, but not the parts of a key, and destroys the nested tables recursively.
Status CheckKeyDepth(std::string_view text, const std::string& path) {
  constexpr size_t kMaxKeyPartCount = 16;
  size_t line_number = 1;
  size_t dot_count = 0;
  char terminator = 0;  // Of the string or comment at `index`.
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '\n') {
      ++line_number;
      dot_count = 0;
      terminator = 0;
    } else if (terminator != 0) {
      if (character == terminator) terminator = 0;
      if (character == '\\' && terminator == '"' && !text.substr(index + 1).starts_with('\n')) ++index;
    } else if (character == '"' || character == '\'' || character == '#') {
      terminator = character == '#' ? '\n' : character;
    } else if (character == '=' || character == ',') {
      dot_count = 0;
    } else if (character == '.' && ++dot_count >= kMaxKeyPartCount) {
      return MakeError(ErrorCode::kInvalidArgument, "{} line {}: a key has more than {} parts", path, line_number,
                       kMaxKeyPartCount);
    }
  }
  return {};
}

}  // namespace

Result<ConfigTable> ConfigTable::Load(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const std::string text, ReadLocalFile(path, kMaxConfigBytes));
  return Parse(text, path);
}

Result<ConfigTable> ConfigTable::Parse(std::string_view text, const std::string& path) {
  ROWAN_RETURN_IF_ERROR(CheckKeyDepth(text, path));
  auto document = std::make_shared<Document>();
  document->path = path;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{} line {}: {}", path, error.source().begin.line,
                     error.description());
  }
  return ConfigTable(std::move(document), 0);
}

void ConfigTable::Require(std::initializer_list<std::string_view> keys) const {
  const toml::table& table = *document_->tables[table_index_];
  for (const std::string_view key : keys) {
    if (!table.at_path(key) && document_->first_missing_key.ok()) {
      document_->first_missing_key = document_->MakeErrorAt(table, fmt::format("missing key {:?}", key));
    }
  }
}

void ConfigTable::Read(std::string_view key, std::string& value) const {
  ReadWith(key, [&](const std::string& text) {
    value = text;
    return Status();
  });
}

void ConfigTable::Read(std::string_view key, bool& value) const {
  const toml::node* node = document_->Find(table_index_, key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return document_->FailType(*node, key, "true or false");
  value = node->as_boolean()->get();
}

void ConfigTable::Read(std::string_view key, uint32_t& value) const {
  const toml::node* node = document_->Find(table_index_, key);
  if (node == nullptr) return;
  const std::optional<uint32_t> number = node->is_integer() ? node->value<uint32_t>() : std::nullopt;
  if (!number) return document_->FailType(*node, key, "an integer from 0 to 4294967295");
  value = *number;
}

void ConfigTable::Read(std::string_view key, Duration& value) const {
  document_->ReadQuantity(document_->Find(table_index_, key), key, ParseDuration, value);
}

void ConfigTable::ReadSize(std::string_view key, uint64_t& value) const {
  document_->ReadQuantity(document_->Find(table_index_, key), key, ParseSize, value);
}

void ConfigTable::ReadPath(std::string_view key, std::string& value) const {
  ReadWith(key, [&](const std::string& text) {
    if (text.empty()) return MakeError(ErrorCode::kInvalidArgument, "the path is empty");
    value = (std::filesystem::path(MakeAbsolutePath(document_->path)).parent_path() / text).string();
    return Status();
  });
}

void ConfigTable::ReadWith(std::string_view key, const std::function<Status(const std::string&)>& parse) const {
  const toml::node* node = document_->Find(table_index_, key);
  if (node == nullptr) return;
  if (!node->is_string()) return document_->FailType(*node, key, "a string");
  if (const Status status = parse(node->as_string()->get()); !status.ok()) {
    document_->Fail(*node, fmt::format("{}: {}", key, status));
  }
}

ConfigTable ConfigTable::GetTable(std::string_view key) const {
  const toml::node* node = document_->Find(table_index_, key);
  if (node != nullptr && !node->is_table()) document_->FailType(*node, key, "a table");
  return {document_, document_->AddTable(node != nullptr ? node->as_table() : nullptr)};
}

std::vector<ConfigTable> ConfigTable::GetTables(std::string_view key) const {
  const toml::node* node = document_->Find(table_index_, key);
  std::vector<ConfigTable> tables;
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) return tables;
  if (!node->is_array_of_tables()) {
    document_->FailType(*node, key, "an array of tables");
    return tables;
  }
  for (const auto& element : *node->as_array()) tables.push_back({document_, document_->AddTable(element.as_table())});
  return tables;
}

Settings ConfigTable::GetSettings() const {
  Settings settings;
  CollectSettings(*document_->tables[table_index_], "", settings);
  return settings;
}

void ConfigTable::Fail(std::string_view message) const { document_->Fail(*document_->tables[table_index_], message); }

Status ConfigTable::Finish() const {
  ROWAN_RETURN_IF_ERROR(document_->first_error);
  ROWAN_RETURN_IF_ERROR(document_->FindUnknownKey(document_->root, ""));
  return document_->first_missing_key;
}

std::string QuoteTomlString(std::string_view text) { return FormatValue(toml::value<std::string>(text)); }

}  // namespace rowan
