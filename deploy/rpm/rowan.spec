# tools/build_packages.sh defines the rowan_* macros. The files are packaged as they are, with a compression that every
# supported rpm reads.
%global __os_install_post %{nil}
%global debug_package %{nil}
%global _build_id_links none
%global _binary_payload w6.gzdio
%global _binary_filedigest_algorithm 8

Name: rowan
Version: %{rowan_version}
Release: 1
Summary: Replicated block and file volumes with atomic releases
License: MIT, and others for the libraries in /usr/lib/rowan
# The package has its own libraries, and must not offer them to other packages.
AutoReqProv: no
Requires: fuse3
Requires(post): coreutils, shadow-utils
Requires(preun): coreutils, sed

%description
Servers, FUSE and NBD clients, and the administration command.

%install
cp -al "%{rowan_root}/usr" "%{buildroot}"

%post
%include %{rowan_scripts}/after_install.sh

%preun
[ "$1" = 0 ] || exit 0
%include %{rowan_scripts}/before_removal.sh

%files
%defattr(-, root, root, -)
/usr/bin/rowan
/usr/bin/rowan-exec
/usr/sbin/mount.rowan
/usr/lib/rowan
/usr/lib/systemd/system/*
/usr/lib/sysctl.d/60-rowan.conf
/usr/share/bash-completion/completions/rowan
/usr/share/doc/rowan
/usr/share/man/man1/rowan.1.gz
/usr/share/rowan
