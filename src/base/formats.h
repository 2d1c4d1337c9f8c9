// The separation of messages, log entries and stored records (docs/formats.md).
//
// A struct that reaches a disk declares its kind with `using Format = ...`. Any other struct is a message, or a part of
// one, and a log entry or stored record that contains it does not compile.
#pragma once

namespace rowan {

// Part of a command in a Raft log. Its version is the feature version at which it was proposed.
struct LogEntryFormat;
// Part of a record in a key-value store or file. Its version is the format version of that store.
struct StoredRecordFormat;
// A value that all three kinds may contain. A change of it is a change of all three formats.
struct FrozenValueFormat;

}  // namespace rowan
