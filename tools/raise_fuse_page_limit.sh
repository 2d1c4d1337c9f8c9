#!/bin/sh
# Lets an ordinary user's mounts receive unaligned 1 MiB calls whole, until the next boot. The package sets the same value.
set -eu

limit_path=/proc/sys/fs/fuse/max_pages_limit
required_limit=2304
# A mount made by root raises the limit itself.
if [ "$(id -u)" = 0 ] || [ ! -e "$limit_path" ] || [ "$(cat "$limit_path")" -ge "$required_limit" ]; then
  exit 0
fi

echo "Setting fs.fuse.max_pages_limit to $required_limit"
echo "$required_limit" | sudo tee "$limit_path" >/dev/null || echo "Cannot set it; the tests of atomic calls will fail." >&2
