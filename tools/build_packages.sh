#!/bin/bash
# Usage: build_packages.sh ROWAN_BINARY OUTPUT_DIRECTORY [tarball] [deb] [rpm]. Builds those packages, by default all.
# Each carries every library of the program, including glibc (journal/packages.md).
set -euo pipefail
umask 022
binary=$(realpath "$1")
mkdir -p "$2"
output_directory=$(realpath "$2")
shift 2
[ $# -gt 0 ] || set -- tarball deb rpm
source_directory=$(realpath "$(dirname "$0")/..")
deploy_directory=$source_directory/deploy
version=$("$binary" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
loader_path=$(patchelf --print-interpreter "$binary")
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cd "$staging_directory"

list_libraries() {
  local libraries glibc_directory
  libraries=$(ldd "$binary" | awk '$2 == "=>" { print $3 }')
  glibc_directory=$(dirname "$(grep /libc.so <<<"$libraries")")
  # A name service module of the host may load further parts of glibc, which must be of the same version.
  printf '%s\n' "$libraries" "$loader_path" \
    "$glibc_directory"/lib{dl.so.2,pthread.so.0,resolv.so.2,rt.so.1,util.so.1,nss_compat.so.2} | sort -u
}

# Installs the libraries below the prefix $1, each with the version and the license of its Debian package.
install_libraries() {
  local package documents=$1/share/doc/rowan/libraries
  list_libraries | xargs install -D -t "$1/lib/rowan"
  # dpkg may know a library with or without the leading /usr.
  for package in $(list_libraries | xargs realpath | sed 's|^\(/usr\)\?|*|' | xargs dpkg-query --search | cut -d : -f 1 | sort -u); do
    install -D -m 0644 "/usr/share/doc/$package/copyright" "$documents/$package.copyright"
    dpkg-query --show --showformat '${Package} ${Version}\n' "$package:$architecture" >>"$documents/versions"
  done
}

# Installs the files that all packages have below the prefix $1, with the program in its subdirectory $2.
install_files() {
  install -D "$binary" "$1/$2/rowan"
  install --strip "$binary-exec" "$1/$2/rowan-exec"
  # The symbol table stays, for the stack trace of a crash.
  strip --strip-debug "$1/$2/rowan"
  install_libraries "$1"
  install -d "$1"/{sbin,share/{man/man1,bash-completion/completions}}
  ln -s ../bin/rowan "$1/sbin/mount.rowan"
  "$binary" manual | gzip -n >"$1/share/man/man1/rowan.1.gz"
  "$binary" completion >"$1/share/bash-completion/completions/rowan"
  install -D -m 0644 -t "$1/lib/systemd/system" "$deploy_directory"/systemd/*
  install -d "$1/lib/systemd/system/sysinit.target.wants"
  ln -s ../rowan-clock.service "$1/lib/systemd/system/sysinit.target.wants"
  install -D -m 0644 "$deploy_directory/sysctl.conf" "$1/lib/sysctl.d/60-rowan.conf"
  install -D -m 0644 -t "$1/share/rowan" "$deploy_directory"/{alerts.yml,smb-rowan.conf,ganesha-rowan.conf}
  install -m 0755 -t "$1/share/rowan" "$deploy_directory/rowan-failover"
  cp -r "$source_directory"/{README.md,CHANGELOG.md,docs} "$1/share/doc/rowan"
  cp "$source_directory/LICENSE" "$1/share/doc/rowan/copyright"
}

# Creates $1/usr. The loader has a fixed path there, so the program needs no launcher.
install_system_files() {
  install_files "$1/usr" bin
  patchelf --set-interpreter "/usr/lib/rowan/$(basename "$loader_path")" "$1"/usr/bin/rowan{,-exec}
}

build_tarball() {
  local prefix=rowan-$version
  install_files "$prefix" libexec
  install -D --strip "${binary}_launcher" "$prefix/bin/rowan"
  cp "$prefix"/bin/rowan{,-exec}
  ln -s "$(basename "$loader_path")" "$prefix/lib/rowan/rowan"
  tar --owner=0 --group=0 -czf "$output_directory/$prefix-$architecture.tar.gz" "$prefix"
}

build_deb() {
  install_system_files deb
  mkdir deb/DEBIAN
  sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/" "$deploy_directory/debian/control" >deb/DEBIAN/control
  cat "$deploy_directory"/{debian/postinst,scripts/after_install.sh} >deb/DEBIAN/postinst
  cat "$deploy_directory"/{debian/prerm,scripts/before_removal.sh} >deb/DEBIAN/prerm
  chmod +x deb/DEBIAN/{postinst,prerm}
  dpkg-deb --root-owner-group -Zgzip -z6 --build deb "$output_directory/rowan_${version}_$architecture.deb"
}

build_rpm() {
  install_system_files rpm
  # The path of an included file may not contain a space, as that of the source directory may.
  cp -r "$deploy_directory/scripts" .
  rpmbuild --quiet -bb "$deploy_directory/rpm/rowan.spec" --dbpath "$PWD/rpmdb" --define "_topdir $PWD/rpmbuild" \
    --define "rowan_version $version" --define "rowan_root $PWD/rpm" --define "rowan_scripts $PWD/scripts"
  mv rpmbuild/RPMS/*/*.rpm "$output_directory"
}

for format in "$@"; do
  "build_$format"
done
