#!/bin/sh
# Usage: install_packages.sh LIST... Installs the missing ones among the Debian packages that the lists name.
set -eu

if ! command -v dpkg-query >/dev/null; then
  echo "This is not Debian; install the equivalents of the packages in $* yourself." >&2
  exit 0
fi

packages=$(cat "$@")
# shellcheck disable=SC2086
installed=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n' $packages 2>/dev/null |
  sed -n 's/^installed //p')
missing=$(echo "$packages" | grep -vxF "${installed:-none}" | xargs)
[ -n "$missing" ] || exit 0

echo "Installing $missing"
as_root="env DEBIAN_FRONTEND=noninteractive"
[ "$(id -u)" = 0 ] || as_root="sudo $as_root"
# The tests start their own smbd, so a Samba that is installed only for them must not run as a system service.
if echo " $missing " | grep -q " samba " && [ -d /run/systemd/system ]; then
  $as_root systemctl mask smbd.service nmbd.service samba-ad-dc.service
fi
# Likewise for Ceph, whose radosgw is the tests' S3 server.
if echo " $missing " | grep -q " ceph-mon " && [ -d /run/systemd/system ]; then
  $as_root systemctl mask ceph-crash.service
fi
# Likewise for NFS-Ganesha, and the services that it depends on.
if echo " $missing " | grep -q " nfs-ganesha " && [ -d /run/systemd/system ]; then
  $as_root systemctl mask nfs-ganesha.service nfs-ganesha-lock.service
  echo "$installed" | grep -qx nfs-common || $as_root systemctl mask rpcbind.service rpcbind.socket
fi
# A failure of one package source need not prevent the installation.
$as_root apt-get -qq update || true
# shellcheck disable=SC2086
$as_root apt-get -q -y -o DPkg::Lock::Timeout=300 --no-install-recommends install $missing
