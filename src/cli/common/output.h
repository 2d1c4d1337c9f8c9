// What commands print and ask. Results go to standard output; progress and questions go to standard error.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/quantities.h"
#include "cli/common/command.h"

namespace rowan {

using Json = nlohmann::ordered_json;
// Rows of cells; the first is the header.
using Table = std::vector<std::vector<std::string>>;

// Prints `json` with --json, and otherwise `text`, followed by a newline.
void PrintResult(const GlobalOptions& options, const Json& json, std::string_view text);
// Aligned columns, without a final newline.
std::string FormatTable(const Table& table);

// Asks `prompt` if standard input is a terminal and `is_confirmed` (--yes) is false. Fails unless the answer is yes.
Status ConfirmAction(std::string_view prompt, bool is_confirmed);

// One line that is rewritten in place, and erased on destruction. Silent unless standard error is a terminal.
class ProgressLine {
 public:
  ~ProgressLine() { Update(""); }
  void Update(std::string_view text);

 private:
  bool is_visible_ = false;
};

}  // namespace rowan
