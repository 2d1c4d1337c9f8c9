// Which cluster a command connects to.
#pragma once

#include <string>

namespace rowan {

struct ConnectionOptions {
  std::string config_path;  // From --config or ROWAN_CONFIG; may be empty.
};

}  // namespace rowan
