#!/bin/bash
# Usage: build_packages.sh ROWAN_BINARY OUTPUT_DIRECTORY. Builds the Debian package and the relocatable tarball.
set -euo pipefail
umask 022
binary=$(realpath "$1")
mkdir -p "$2"
output_directory=$(realpath "$2")
source_directory=$(realpath "$(dirname "$0")/..")
version=$("$binary" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cd "$staging_directory"

# Installs the files that both packages have below the prefix $1.
install_files() {
  install -D "$binary" "$1/bin/rowan"
  # The symbol table stays, for the stack trace of a crash.
  strip --strip-debug "$1/bin/rowan"
  install -d "$1"/{sbin,share/{man/man1,bash-completion/completions,doc/rowan}}
  ln -s ../bin/rowan "$1/sbin/mount.rowan"
  "$binary" manual | gzip -n >"$1/share/man/man1/rowan.1.gz"
  "$binary" completion >"$1/share/bash-completion/completions/rowan"
  install -D -m 0644 -t "$1/lib/systemd/system" "$source_directory"/deploy/systemd/*
  install -D -m 0644 "$source_directory/deploy/sysctl.conf" "$1/lib/sysctl.d/60-rowan.conf"
  cp -r "$source_directory"/{README.md,CHANGELOG.md,docs} "$1/share/doc/rowan"
  cp "$source_directory/LICENSE" "$1/share/doc/rowan/copyright"
}

install_files package/usr
mkdir debian package/DEBIAN
touch debian/control
libraries=$(dpkg-shlibdeps --warnings=0 -O package/usr/bin/rowan | sed 's/^shlibs:Depends=//')
sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@LIBRARIES@/$libraries/" \
  "$source_directory/deploy/debian/control" >package/DEBIAN/control
install "$source_directory/deploy/debian/postinst" package/DEBIAN
dpkg-deb --root-owner-group -Zgzip --build package "$output_directory/rowan_${version}_$architecture.deb"

# Every library but glibc's, which must match the machine's loader.
prefix=rowan-$version
install_files "$prefix"
ldd "$binary" | awk '$2 == "=>" && $1 !~ /^lib(c|m|dl|rt|pthread|resolv)\.so/ { print $3 }' |
  xargs install -D -m 0644 -t "$prefix/lib/rowan"
tar --owner=0 --group=0 -czf "$output_directory/$prefix-$architecture.tar.gz" "$prefix"
