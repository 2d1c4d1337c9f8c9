"""An import or export that succeeds has made an exact copy, and no copy is more accessible than its source."""

import contextlib
import os
import shutil
import signal
import stat
import struct
import subprocess

import pytest

from harness import run_rowan, wait_until
from harness.processes import ROWAN_BINARY
from transfer_support import MIB, create_files, create_many_files, damage_file, describe_tree, list_files

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root to change user")
OTHER_USER = 2001


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "assets")
    return cluster


@pytest.fixture
def source(cluster):
    path = cluster.root / "source"
    path.mkdir()
    return path


def build_preload(cluster, name, code):
    """Returns a command prefix that loads the C functions in `code`."""
    headers = ("errno.h", "signal.h", "stdio.h", "string.h", "sys/syscall.h", "unistd.h")
    (cluster.root / f"{name}.c").write_text("".join(f"#include <{header}>\n" for header in headers) + code)
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", f"{name}.so", f"{name}.c"], cwd=cluster.root, check=True)
    return ["env", f"LD_PRELOAD={cluster.root}/{name}.so"]


def run_with_prefix(cluster, prefix, *arguments):
    return run_rowan(*arguments, config=cluster.config, check=False, command_prefix=prefix)


@pytest.fixture
def start_stopped(cluster):
    """A function that starts a copy, and returns it stopped at its first read or write of a file named `marker`."""
    processes = []

    def start(marker, *arguments):
        prefix = build_preload(cluster, f"stop-{len(processes)}", f"""
            static void stop_once(int descriptor) {{
              static int count;
              char link[64], path[4096] = "";
              sprintf(link, "/proc/self/fd/%d", descriptor);
              readlink(link, path, sizeof path - 1);
              if (strstr(path, "/{marker}") && !__sync_fetch_and_add(&count, 1)) raise(SIGSTOP);
            }}
            ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {{
              if ({int(arguments[0] == "import")}) stop_once(descriptor);
              return syscall(SYS_pread64, descriptor, data, size, offset);
            }}
            ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {{
              stop_once(descriptor);
              return syscall(SYS_pwrite64, descriptor, data, size, offset);
            }}""")
        processes.append(subprocess.Popen([*prefix, ROWAN_BINARY, "--config", cluster.config, *arguments]))
        assert os.WIFSTOPPED(os.waitpid(processes[-1].pid, os.WUNTRACED)[1])
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()


def export_volume(cluster, location="assets"):
    """Returns a new copy."""
    shutil.rmtree(cluster.root / "exported", ignore_errors=True)
    cluster.run("export", location, cluster.root / "exported")
    return cluster.root / "exported"


@pytest.mark.parametrize("command", ["import", "export"])
def test_run_never_renames_partial_file_of_another(cluster, source, start_stopped, command):
    destination = cluster.root / "destination"
    (source / "texture").write_bytes(b"old")
    cluster.run("import", source, "assets")
    cluster.run("export", "assets", destination)
    expected = os.urandom(2 * MIB)
    (source / "texture").write_bytes(expected)
    if command == "export":
        cluster.run("import", source, "assets")
    arguments = ("texture", command, source, "assets") if command == "import" else (
        ".rowan-", command, "assets", destination)
    first = start_stopped(*arguments)
    start_stopped(*arguments).kill()
    first.send_signal(signal.SIGCONT)
    has_succeeded = first.wait(timeout=120) == 0

    def get_copy():
        return export_volume(cluster) if command == "import" else destination

    assert (get_copy() / "texture").read_bytes() == (expected if has_succeeded else b"old")
    cluster.run(*arguments[1:])
    assert describe_tree(get_copy()) == describe_tree(source)


def test_temporary_file_in_the_source_is_an_ordinary_entry(cluster, source, start_stopped):
    destination = cluster.root / "destination"
    for content in (b"first", b"second"):
        for index in range(20):
            (source / f"texture-{index}").write_bytes(content)
        cluster.run("import", source, "assets")
        if content == b"first":
            cluster.run("export", "assets", destination)
    for index in range(20):
        (source / f"texture-{index}").write_bytes(b"interrupted")
    for index in range(3):
        start_stopped("texture", "import", source / f"texture-{index}", "assets").kill()
    expected = describe_tree(export_volume(cluster))
    assert sum(name.startswith(b".rowan-") for name in expected) == 3
    for _ in range(2):
        cluster.run("export", "assets", destination)
        assert describe_tree(destination) == expected


def test_next_run_removes_temporary_file_of_an_unchanged_name(cluster, source, start_stopped):
    create_files(source, "texture")
    cluster.run("import", source, "assets")
    start_stopped("texture", "import", "--ignore-times", source, "assets").kill()
    assert len(list_files(export_volume(cluster))) == 2
    assert cluster.run_json("import", source, "assets")["copied_file_count"] == 0
    assert describe_tree(export_volume(cluster)) == describe_tree(source)
    assert all(entry["kind"] == "import" for entry in cluster.run_json("volume", "unfinished", "assets"))


def test_truncation_of_sparse_source_keeps_the_previous_copy(cluster, source):
    (source / "cache").write_bytes(b"old")
    cluster.run("import", source, "assets")
    os.truncate(source / "cache", MIB)
    prefix = build_preload(cluster, "truncate", f"""
        int openat(int directory, const char* name, int flags, int mode) {{
          if (!strcmp(name, "cache")) truncate("{source}/cache", 0);
          return syscall(SYS_openat, directory, name, flags, mode);
        }}""")
    assert "the file changed" in run_with_prefix(cluster, prefix, "import", source, "assets").stderr
    assert (export_volume(cluster) / "cache").read_bytes() == b"old"


def test_export_reports_error_of_close(cluster, source):
    create_files(source, "frame")
    cluster.run("import", source, "assets")
    prefix = build_preload(cluster, "close", """
        int close(int descriptor) {
          char link[64], path[4096] = "";
          sprintf(link, "/proc/self/fd/%d", descriptor);
          readlink(link, path, sizeof path - 1);
          int result = syscall(SYS_close, descriptor);
          return strstr(path, "/copy/frame") ? (errno = EIO, -1) : result;
        }""")
    assert "cannot close" in run_with_prefix(cluster, prefix, "export", "assets", cluster.root / "copy").stderr
    assert list_files(cluster.root / "copy") == []


def test_import_of_symlink_uses_the_given_name(cluster, source):
    create_files(source, "beauty.exr")
    cluster.run("import", source, "assets")
    (source / "beauty.exr").write_text("draft")
    (source / "latest.exr").symlink_to("beauty.exr")
    cluster.run("import", source / "latest.exr", "assets")
    contents = {path.name: path.read_text() for path in export_volume(cluster).iterdir()}
    assert contents == {"beauty.exr": "beauty.exr", "latest.exr": "draft"}


def link_files(root, *groups):
    """Gives `root` one inode for each group of names, all with equal content and times."""
    for first_name, *other_names in groups:
        for name in (first_name, *other_names):
            (root / name).unlink(missing_ok=True)
        (root / first_name).write_text("equal")
        os.utime(root / first_name, (1, 1))
        for name in other_names:
            os.link(root / first_name, root / name)


def test_repeated_copy_follows_changed_hard_links(cluster, source):
    destination = cluster.root / "destination"
    for groups in (["abcd"], ["ab", "cd"], ["ac", "bd"], ["a", "b", "c", "d"], ["abc", "d"]):
        link_files(source, *groups)
        for arguments in (("import", source, "assets"), ("export", "assets", destination)):
            cluster.run(*arguments)
            assert cluster.run_json(*arguments)["copied_file_count"] == 0
        assert describe_tree(destination) == describe_tree(source)


def test_import_of_one_name_splits_its_hard_link(cluster, source):
    link_files(source, "ab")
    cluster.run("import", source, "assets")
    link_files(source, "a", "b")
    cluster.run("import", source / "b", "assets")
    assert (export_volume(cluster) / "a").stat().st_nlink == 1


def test_repeated_copy_compares_content(cluster, source):
    destination = cluster.root / "destination"
    # The second file has data where the first has a hole, and the reverse.
    for offset in (0, 3 * MIB, None):
        for name, size in (("dense", 3 * MIB + 1), ("sparse", 0)):
            with (source / name).open("wb") as file:
                file.write(b"\1" * size)
                file.truncate(3 * MIB + 1)
                if offset is not None:
                    os.pwrite(file.fileno(), b"x", offset)
            os.utime(source / name, (1, 1))
        for arguments in (("import", source, "assets"), ("export", "assets", destination)):
            assert cluster.run_json(*arguments)["copied_file_count"] == 2
            assert cluster.run_json(*arguments)["unchanged_file_count"] == 2
        assert describe_tree(destination) == describe_tree(source)
    (source / "dense").write_bytes(b"\2" * (3 * MIB + 1))
    os.utime(source / "dense", (1, 1))
    assert cluster.run_json("import", source, "assets", "--trust-times")["copied_file_count"] == 0


def test_export_creates_parents_under_the_umask(cluster, source):
    create_files(source, "tool")
    cluster.run("import", source, "assets")
    for location, path in (("assets", "parent/tools"), ("assets:tool", "directory/")):
        prefix = ["sh", "-c", 'umask 027 && exec "$@"', "sh"]
        assert run_with_prefix(cluster, prefix, "export", location, f"{cluster.root}/{path}").returncode == 0
        assert stat.S_IMODE((cluster.root / path.split("/")[0]).stat().st_mode) == 0o750


@needs_root
def test_import_does_not_give_missing_parents_to_the_owner_of_the_source(cluster, source):
    os.chown(source, OTHER_USER, OTHER_USER)
    cluster.run("import", source, "assets:shows/delivery")
    copy = export_volume(cluster)
    assert [(copy / path).stat().st_uid for path in ("shows", "shows/delivery")] == [0, OTHER_USER]


def can_read(directory, path):
    """Whether OTHER_USER can open `path`, starting from `directory`."""
    return subprocess.run(["sh", "-c", f"exec <{path}"], cwd=directory, user=OTHER_USER, group=OTHER_USER,
                          extra_groups=[], capture_output=True, timeout=120).returncode == 0


@needs_root
@pytest.mark.parametrize("path", ["private/secret", "secret", "inheriting/secret"])
def test_acl_of_the_source_holds_during_import(cluster, source, start_stopped, fuse, path):
    mount = cluster.mount("assets").path
    create_files(source, "public")
    (source / "inheriting").mkdir()
    subprocess.run(["setfacl", "-d", "-m", f"u:{OTHER_USER}:r", source / "inheriting"], check=True)
    cluster.run("import", source, "assets")
    create_files(source, path)
    restricted = source / ("private" if path.startswith("private") else path)
    subprocess.run(["setfacl", "-b", restricted], check=True)
    restricted.chmod(0o740 if path.startswith("inheriting") else 0o700)
    if not path.startswith("inheriting"):
        # The named entry raises the group bits of the mode, although the owning group has no rights.
        os.chown(restricted, 0, OTHER_USER)
        subprocess.run(["setfacl", "-m", "u:1234:rwx", restricted], check=True)
    assert not can_read(source, path)
    start_stopped("secret", "import", source, "assets")
    assert (mount / path).exists() and can_read(mount, "public") and not can_read(mount, path)


@needs_root
@pytest.mark.parametrize("restriction", [["chmod", "700"], ["setfacl", "-m", f"u:{OTHER_USER}:-"]])
def test_repeated_copy_restricts_a_directory_before_it_fills_it(cluster, source, start_stopped, fuse, restriction):
    mount, destination = cluster.mount("assets").path, cluster.root / "destination"
    create_files(source, "review/old")
    commands = {mount: ("import", source, "assets"), destination: ("export", "assets", destination)}
    for arguments in commands.values():
        cluster.run(*arguments)
    subprocess.run([*restriction, source / "review"], check=True)
    create_files(source, "review/secret")
    for target, arguments in commands.items():
        assert can_read(target, "review/old")
        process = start_stopped("secret", *arguments)
        assert not can_read(target, "review/old")
        process.send_signal(signal.SIGCONT)
        assert process.wait(timeout=120) == 0
        assert describe_tree(target) == describe_tree(source)


@needs_root
def test_repeated_unprivileged_export_of_restricted_entries_with_xattrs(cluster, source):
    (source / "approved").mkdir()
    create_files(source, "drop-box")
    for name, mode in (("approved", 0o555), ("drop-box", 0o200)):
        os.setxattr(source / name, "user.state", b"final")
        (source / name).chmod(mode)
    cluster.run("import", source, "assets")
    home = cluster.root / "home"
    shutil.copytree(cluster.directory, home, ignore=shutil.ignore_patterns("nodes"))
    shutil.copy(ROWAN_BINARY, home / "rowan")
    subprocess.run(["chown", "-R", f"{OTHER_USER}:{OTHER_USER}", home], check=True)
    for _ in range(2):
        result = subprocess.run([home / "rowan", "--config", home / "admin.toml", "export", "assets", home / "copy"],
                                user=OTHER_USER, group=OTHER_USER, extra_groups=[], timeout=120)
        assert result.returncode == 0
    assert [stat.S_IMODE((home / "copy" / name).stat().st_mode) for name in ("approved", "drop-box")] == [0o555, 0o200]


@needs_root
def test_squashed_export_omits_trusted_xattrs(cluster, source):
    create_files(source, "frame")
    os.setxattr(source / "frame", "trusted.origin", b"scanner")
    cluster.run("import", source, "assets")
    cluster.run("access", "issue", "review", cluster.root / "review")
    cluster.run("access", "grant", "review", "--volume", "assets", "--root-squash")
    arguments, config = ("export", "assets", cluster.root / "copy"), cluster.root / "review/client.toml"
    wait_until(lambda: "grant" not in run_rowan(*arguments, config=config, check=False).stderr, "the grant is known")
    assert list_files(cluster.root / "copy") == ["frame"] and os.listxattr(cluster.root / "copy/frame") == []


def test_keep_going_passes_an_xattr_without_room(cluster, source):
    create_files(source, "a/frame", "b/frame")
    os.setxattr(source / "a/frame", "user.thumbnail", b"large")
    cluster.run("import", source, "assets")
    prefix = build_preload(cluster, "xattr", "int lsetxattr() { errno = ENOSPC; return -1; }")
    result = run_with_prefix(cluster, prefix, "export", "assets", cluster.root / "copy", "--keep-going")
    assert '"a/frame": cannot set xattr' in result.stderr and "1 of the entries failed" in result.stderr
    assert list_files(cluster.root / "copy") == ["b/frame"]


def test_keep_going_passes_a_lost_file_and_import_repairs_it(cluster, source):
    (source / "damaged").write_bytes(b"content that the test damages")
    cluster.run("import", source, "assets")
    damage_file(cluster, (source / "damaged").read_bytes())
    create_files(source, "intact")
    cluster.run("import", source / "intact", "assets")
    result = cluster.run("export", "assets", cluster.root / "copy", "--keep-going", "--io-timeout", 3, check=False)
    assert '"damaged"' in result.stderr and "1 of the entries failed" in result.stderr
    assert list_files(cluster.root / "copy") == ["intact"]
    assert cluster.run_json("import", source, "assets", "--io-timeout", 3)["copied_file_count"] == 1
    assert describe_tree(export_volume(cluster)) == describe_tree(source)


def test_keep_going_passes_a_file_with_too_many_damaged_fragments(create_cluster):
    cluster = create_cluster("--stores", 7, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "assets")
    source, marker = cluster.root / "source", b"damaged fragment"
    source.mkdir()
    (source / "damaged").write_bytes(marker * (MIB // len(marker)))
    cluster.run("import", source, "assets")
    damage_file(cluster, marker)
    result = cluster.run("export", "assets", cluster.root / "copy", "--keep-going", "--io-timeout", 3, check=False)
    assert "too few stores have object" in result.stderr and "1 of the entries failed" in result.stderr


def test_export_names_unfinished_file_that_it_reaches_by_another_link(cluster, fuse):
    mount = cluster.mount("assets").path
    create_files(mount, "a/frame", "b/other")
    os.link(mount / "a/frame", mount / "b/frame")
    with (mount / "a/frame").open("ab", buffering=0) as file:
        file.write(b"half")
        assert len(cluster.run_json("export", "assets:a", cluster.root / "copy")["unfinished_files"]) == 1


def test_copies_fit_a_low_descriptor_limit(cluster, source):
    create_many_files(source, 1000)
    destination = cluster.root / "destination"
    for arguments in [("import", source, "assets"), ("export", "assets", destination)] * 2:
        assert run_with_prefix(cluster, ["prlimit", "--nofile=256"], *arguments).stderr == ""
    assert describe_tree(destination) == describe_tree(source)


def test_import_slows_down_under_a_rate_limit(cluster, source):
    create_many_files(source, 600)
    cluster.run("limit", "set", "--host", "*", "--requests", 100)
    assert cluster.run_json("import", source, "assets", "--io-timeout", 4)["copied_file_count"] == 600


def test_later_name_is_not_linked_to_the_copy_of_other_content(cluster, source):
    create_files(source, "a/texture")
    (source / "b").mkdir()
    os.link(source / "a/texture", source / "b/texture")
    # Rewrites the file before its second name is examined, when the first one has been read.
    prefix = build_preload(cluster, "rewrite", f"""
        static volatile int is_read;
        int fstat(int descriptor, void* status) {{
          char link[64], path[4096] = "";
          sprintf(link, "/proc/self/fd/%d", descriptor);
          readlink(link, path, sizeof path - 1);
          int result = syscall(SYS_fstat, descriptor, status);
          if (strstr(path, "/texture")) is_read = 1;
          return result;
        }}
        int fstatat(int directory, const char* name, void* status, int flags) {{
          static int count;
          if (!strcmp(name, "texture") && __sync_fetch_and_add(&count, 1) == 1) {{
            while (!is_read) usleep(1000);
            truncate("{source}/a/texture", 1);
          }}
          return syscall(SYS_newfstatat, directory, name, status, flags);
        }}""")
    assert "the file changed" in run_with_prefix(cluster, prefix, "import", source, "assets").stderr


def test_export_keeps_the_mode_of_a_directory_that_it_does_not_copy(cluster, source):
    create_files(source, "frame")
    cluster.run("import", source, "assets")
    directory = cluster.root / "copy/archive"
    create_files(directory, "old.log")
    directory.chmod(0o555)
    for arguments in (["assets:frame", directory], ["assets", directory.parent, "--delete", "--exclude", "*.log"]):
        cluster.run("export", *arguments)
        assert stat.S_IMODE(directory.stat().st_mode) == 0o555


def test_export_names_unfinished_files_beyond_the_list_of_a_snapshot(cluster, fuse):
    mount = cluster.mount("assets").path
    create_files(mount, "other/first")
    with contextlib.ExitStack() as files:
        for path in [f"other/{index}" for index in range(256)]:
            files.enter_context((mount / path).open("wb", buffering=0)).write(b"half")
        create_files(mount, "shot/finished")
        files.enter_context((mount / "shot/frame").open("wb", buffering=0)).write(b"half")
        [description] = cluster.run_json("export", "assets:shot", cluster.root / "copy")["unfinished_files"]
    assert '"/shot/frame"' in description


def build_nfs4_mock(cluster, principal):
    """Gives each local inode an NFSv4 ACL that denies reading to `principal`, and allows it to all."""
    acl = struct.pack(">5I", 2, 1, 0, 1, len(principal)) + principal + bytes(-len(principal) % 4)
    acl += struct.pack(">4I12s", 0, 0, 1, 9, b"EVERYONE@")
    return build_preload(cluster, "nfs4", f"""
static const char name[] = "system.nfs4_acl", acl[] = {{{", ".join(map(str, acl))}}};
ssize_t llistxattr(const char* path, char* list, size_t size) {{
  if (size > 0) memcpy(list, name, sizeof(name));
  return sizeof(name);
}}
ssize_t lgetxattr(const char* path, const char* name, void* value, size_t size) {{
  memcpy(value, acl, sizeof(acl));
  return sizeof(acl);
}}""")


def test_import_refuses_an_nfs4_acl_that_names_a_user(cluster, source):
    (source / "script.pdf").write_text("confidential")
    result = run_rowan("import", source / "script.pdf", "assets:script.pdf", config=cluster.config, check=False,
                       command_prefix=build_nfs4_mock(cluster, b"2002"))
    assert result.returncode == 1
    assert 'NFSv4 ACL has an entry for "2002"' in result.stderr
    assert not os.listdir(cluster.mount("assets").path)


def test_import_drops_an_nfs4_acl_that_only_restates_the_mode(cluster, source):
    (source / "frame").write_text("public")
    run_rowan("import", source, "assets:copy", config=cluster.config,
              command_prefix=build_nfs4_mock(cluster, b"GROUP@"))
    copy = cluster.mount("assets").path / "copy/frame"
    assert (copy.read_text(), os.listxattr(copy)) == ("public", [])
