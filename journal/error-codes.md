# Errors that a caller must tell apart

## Problem

Seven places branched on the text of a message, because a host of the previous release would not know a new code. One of
them, `IsDataLost`, searched for a substring and decided whether a mirror records a file as lost. Messages quote names that
users choose, and a reworded or wrapped message silently changed behaviour.

## Options

All were reasoned about; only the last was built.

| Option | Why not, or why |
|---|---|
| Six new values of `ErrorCode`, converted back for peers of 0.4 | One condition has several codes: lost data is `kNotFound` or `kUnavailable`, retained quota `kRecallNeeded` or `kIoError`. Every test of those codes would have to learn the new ones, and recorded results would change their meaning. |
| A tag inside the message | 0.4 tests both ends of a message, so neither a prefix nor a suffix is free. |
| A cause that exists only in memory, inferred when decoding | One place instead of seven, but the text stays the protocol. |
| A cause beside the code, sent to every peer that can read it | Chosen. The code still decides retries and errno. |

## Design

`Status::cause` travels as one byte before the message of a failed call, and in the upper bits of the code of a nested
result. The server omits it for wire version 4, and log entries and stored records never have it, so their bytes are those
of 0.4. For an encoding without a cause, and only then, the decoder infers one as 0.4 did (`base/legacy_errors.h`). That
file's inference can go with wire version 4, since no caller branches on the cause of a stored error.

About 40 places wrap an error with context. `MakeError` inherits the cause of a `Status` among its arguments, as `%w` does in
Go, so that a new wrapper cannot forget it. Code that copies only `message` drops the cause, which errs towards an outage and
never towards lost data.

`rocksdb_store.cc` still searches RocksDB's message for `strerror`: its `Status` has no errno.

## Testing

`ErrorCauseTest` sends each cause over both wire versions, in each position of a response, and shows that the phrases of 0.4 set
none between current peers.
