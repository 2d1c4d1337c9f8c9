# Packages for older distributions

## Problem

The program is built on Debian 12, and so needs glibc 2.36. Render farms run RHEL 8 (2.28), RHEL 9 (2.34) and Ubuntu 22.04
(2.35). The tarball started on none of them, and the .deb depended on Debian's versions of some twenty libraries.

## Options

| Option | Result |
|---|---|
| Build against glibc 2.28 | Not tried. Debian's libraries need newer symbols too, so all of them would have to come from elsewhere, and the packaged program would not be the tested one. |
| Link statically | Not tried. Debian has no static build of several libraries, and a static glibc cannot safely load the host's name service modules. |
| Set `LD_LIBRARY_PATH` in a script | Cannot work for glibc, which must match its loader. The variable would also reach the jobs of `release exec`. |
| **Carry glibc and its loader** | Chosen. The packaged program is the tested binary. |

The kernel takes only an absolute path for the loader. The RPM and the .deb have one, `/usr/lib/rowan`, which `patchelf`
writes into the program. The tarball has none, so a static launcher runs the loader with the program as its argument. That
has two effects: `/proc/self/exe` is the loader, which `cluster up` must allow for, and the process takes the loader's
file name, so the launcher runs it through a symlink named `rowan`. A mount's supervisor forks without `exec`.

## Name service

glibc 2.36 has `files` and `dns` built in. It finds other modules, such as SSSD's, through the host's `ld.so.cache`. A module
from before glibc 2.34 also needs `libpthread.so.0` or `libdl.so.2`, which use private symbols of their own glibc. So the
packages carry those too, although the program needs neither, and `DT_RPATH` makes them win. The test builds such a module
against glibc 2.28. A module that needs a glibc newer than 2.36 would fail to load, and count as unavailable.

## The price

The host's security updates do not reach the packaged libraries, on Debian either. One .deb for Debian and Ubuntu was
judged better than two that differ.
