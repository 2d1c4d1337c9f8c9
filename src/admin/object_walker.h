// Finds the objects that the files of a tree use, through a gateway.
#pragma once

#include <functional>
#include <string>

#include "client/read/view_reader.h"

namespace rowan {

// Gets the path of a file, and one page of its extents. It returns false to skip the rest of that file.
using ExtentVisitor = std::function<Task<Result<bool>>(const std::string& path, const ExtentMap& map)>;

// Visits the files at or below `path`, which has `attributes`, those of one directory concurrently. It skips whatever
// is removed meanwhile, and stops at any other error.
Task<Status> VisitExtents(ViewReader& reader, std::string path, Attributes attributes, const ExtentVisitor& visit);

}  // namespace rowan
