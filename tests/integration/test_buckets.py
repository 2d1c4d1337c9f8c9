"""A real S3 server as a storage class, behind a proxy that injects faults."""

import contextlib
import itertools
import os
import random
import ssl
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness import wait_until
from harness.node_metrics import fetch_metrics
from harness.s3_proxy import Response, S3Proxy, create_error
from harness.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, S3Server, write_credentials
from mount_support import start_readers, succeeds_within

MIB = 1 << 20
SEGMENT_SIZE = 256 << 10
PLAINTEXT_MARK = b"the hero dies in the last reel"
LISTING_PAGE_SIZE = 1000
MOVE_TIMEOUT = 300
METRICS_OPTIONS = ("--set", "http_address=127.0.0.1:0")


@pytest.fixture(scope="module")
def server():
    server = S3Server()
    try:
        server.start()
        yield server
    finally:
        server.destroy()


@pytest.fixture
def proxy(server):
    proxy = S3Proxy(server.port)
    yield proxy
    proxy.close()


def flip_bit(response):
    body = bytearray(response.body)
    body[len(body) // 2] ^= 1
    return Response(response.status, response.headers, bytes(body))


def lose_response(request):
    request.forward()


def inject_faults(proxy):
    """Two of each five requests of one method fail, beginning with the first."""
    forward = [lambda request: request.forward()] * 3
    faults = {
        "PUT": [lose_response, lambda _: Response(200, {}, b""), *forward],
        "GET": [lambda request: flip_bit(request.forward()), lambda _: create_error(503, "SlowDown"), *forward,
                lambda _: None, lambda _: create_error(500, "InternalError"), *forward],
        "DELETE": [lambda _: create_error(503, "SlowDown"), lose_response, *forward]}
    cycles = {method: itertools.cycle(method_faults) for method, method_faults in faults.items()}
    proxy.fault = lambda request: next(cycles[request.method])(request) if request.is_for_object else request.forward()


def list_data_objects(server, bucket, prefix):
    objects = server.list_objects(bucket).items()
    return {key: size for key, size in objects if key.startswith(prefix) and not key.endswith("/owner")}


def wait_until_archived(cluster):
    wait_until(lambda: cluster.try_json("volume", "show", "show").get("class_bytes", {"default": 1})["default"] == 0,
               "the volume is in the bucket", MOVE_TIMEOUT)


def wait_for_problem(cluster, text):
    wait_until(lambda: text in cluster.run("status", check=False).stdout, f"the status says {text!r}", MOVE_TIMEOUT)


def restart_nodes(cluster, *names):
    cluster.kill_nodes(*names)
    for name in names:
        cluster.start_node(name)


def assert_files(directory, contents):
    assert sorted(path.name for path in directory.iterdir()) == sorted(contents)
    for name, content in contents.items():
        is_equal = (directory / name).read_bytes() == content
        assert is_equal, f"{directory / name} differs"


def assert_no_secrets(cluster, *secrets):
    status = cluster.try_json("status")
    metrics = fetch_metrics({node["name"]: node["http_address"] for node in status["nodes"]})
    assert any("store_s3_requests_total" in node_metrics for node_metrics in metrics.values())
    text = str([cluster.read_logs(), status, metrics, cluster.run_json("storage-class", "list")])
    assert not [secret for secret in (ACCESS_KEY_ID, SECRET_ACCESS_KEY, *secrets) if secret in text]


@pytest.mark.long_running
def test_show_is_archived_under_faults_rendered_and_recalled(create_cluster, fuse, server, proxy, tmp_path):
    cluster = create_cluster("--stores", 5, "--gateways", 1, "--sites", 1, *METRICS_OPTIONS)
    bucket = server.create_bucket()
    server.send_request("PUT", f"/{bucket}/studio/rowan-0000000000000001/1-1-1", body=b"of another cluster")
    added = cluster.run_json("storage-class", "add", "archive", "--s3", f"{proxy.url}/{bucket}/studio",
                             "--credentials", write_credentials(tmp_path / "credentials"))
    prefix = f"studio/{added['directory']}"
    generator = random.Random(1)
    sizes = [generator.randrange(1, 100_000) for _ in range(200)] + [20 * MIB + 1, 50 * MIB - 1]
    snapshot = {f"frame.{index}": PLAINTEXT_MARK + generator.randbytes(size) for index, size in enumerate(sizes)}
    live = {**snapshot, "frame.0": b"retake"}
    cluster.run("volume", "create", "show")
    writer = cluster.mount("show")
    for name, content in snapshot.items():
        (writer.path / name).write_bytes(content)
    cluster.run("snapshot", "create", "show", "final")
    (writer.path / "frame.0").write_bytes(live["frame.0"])
    writer.stop()

    # The first put is still in flight when its store and its shard's leader die, and it applies afterwards.
    is_put_pending, are_nodes_restarted = threading.Event(), threading.Event()

    def delay_put(request):
        if request.method == "PUT" and request.is_for_object:
            is_put_pending.set()
            are_nodes_restarted.wait()
        return request.forward()

    proxy.fault = delay_put
    cluster.run("volume", "set", "show", "--cold-class", "archive", "--cold-after", 0)
    assert is_put_pending.wait(MOVE_TIMEOUT)
    inject_faults(proxy)
    restart_nodes(cluster, cluster.get_leader("show"), *cluster.list_nodes("store"))
    are_nodes_restarted.set()
    wait_until_archived(cluster)
    # No store has kept the proof of ownership.
    cluster.run("storage-class", "set", "archive", "--take-over")

    def measure_collected_bucket():
        """Without `gc`, an object that no commit has named stays until the next periodic sweep."""
        cluster.run("gc", check=False)
        return sum(list_data_objects(server, bucket, prefix).values())

    wait_until(lambda: measure_collected_bucket() < sum(sizes) + MIB, "the failed puts are deleted", MOVE_TIMEOUT)
    objects = list_data_objects(server, bucket, prefix)
    assert sum(objects.values()) / len(objects) > 32 * MIB
    assert not any(PLAINTEXT_MARK in server.send_request("GET", f"/{bucket}/{key}") for key in objects)

    restart_nodes(cluster, "gateway-0")
    cluster.run("release", "publish", "farm", "show", timeout=MOVE_TIMEOUT)
    assert_files(cluster.mount_release("farm").path / "current/show", live)
    assert_files(cluster.mount("show").path, live)
    assert_files(cluster.mount("show@final").path, snapshot)
    assert "still has" in cluster.run("storage-class", "remove", "archive", check=False).stderr

    cluster.run("volume", "set", "show", "--cold-class", "none")
    cluster.run("volume", "recall", "show", timeout=MOVE_TIMEOUT)
    wait_until(lambda: measure_collected_bucket() == 0, "the bucket is empty", MOVE_TIMEOUT)
    cluster.run("storage-class", "remove", "archive")
    assert set(server.list_objects(bucket)) == {f"{prefix}owner", "studio/rowan-0000000000000001/1-1-1"}
    restart_nodes(cluster, "gateway-0")
    assert_files(cluster.mount("show").path, live)
    assert_files(cluster.mount("show@final").path, snapshot)
    assert_no_secrets(cluster)


def test_new_url_must_lead_to_the_same_bucket(create_cluster, server, proxy, tmp_path):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    bucket, copy, url = server.create_bucket(), server.create_bucket(), f"http://127.0.0.1:{server.port}"
    added = cluster.run_json("storage-class", "add", "archive", "--s3", f"{proxy.url}/{bucket}",
                             "--credentials", write_credentials(tmp_path / "credentials"))
    marker_key = f"{added['directory']}owner"
    markers = set()

    def replicate_marker(request):
        """As a replication rule, which copies new puts but not the earlier objects."""
        if request.method == "PUT" and not request.is_for_object:
            server.send_request("PUT", f"/{copy}/{marker_key}", body=request.body)
        return request.forward()

    def count_markers():
        markers.add(server.send_request("GET", f"/{bucket}/{marker_key}"))
        return len(markers)

    server.send_request("PUT", f"/{copy}/{marker_key}", body=server.send_request("GET", f"/{bucket}/{marker_key}"))
    proxy.fault = replicate_marker
    set_url = ["storage-class", "set", "archive", "--s3"]
    assert "is another bucket" in cluster.run(*set_url, f"{url}/{copy}", check=False).stderr
    proxy.fault = None
    wait_until(lambda: count_markers() > 3, "the copy's token is outdated", MOVE_TIMEOUT)
    proxy.fault = lambda _: create_error(404, "NoSuchBucket")
    assert "older copy" in cluster.run(*set_url, f"{url}/{copy}", check=False).stderr
    cluster.run(*set_url, f"{url}/{bucket}")
    proxy.fault = None
    cluster.run(*set_url, f"{proxy.url}/{bucket}")


@pytest.mark.parametrize("denied_method", ["PUT", "DELETE"])
def test_new_credentials_must_permit_changes(create_cluster, server, proxy, tmp_path, denied_method):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    options = ("archive", "--credentials", write_credentials(tmp_path / "credentials"))
    cluster.run("storage-class", "add", *options, "--s3", f"{proxy.url}/{server.create_bucket()}")
    proxy.fault = lambda request: (
        create_error(403, "AccessDenied") if request.method == denied_method else request.forward())
    assert "cannot put and delete" in cluster.run("storage-class", "set", *options, check=False).stderr


def enable_tls(proxy, directory):
    """Returns the proxy's new URL, and its certificate."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=bucket", "-addext",
                    "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key], check=True)
    proxy.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    proxy.tls_context.load_cert_chain(certificate, key)
    return proxy.url.replace("http", "https"), certificate


def test_commands_name_what_is_wrong_with_a_bucket(create_cluster, fuse, server, proxy, tmp_path, monkeypatch):
    # The proxy takes no CONNECT, so a store that used this variable would fail.
    monkeypatch.setenv("https_proxy", proxy.url)
    monkeypatch.delenv("no_proxy", raising=False)
    monkeypatch.delenv("NO_PROXY", raising=False)
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0, *METRICS_OPTIONS)
    bucket, (url, certificate) = server.create_bucket(), enable_tls(proxy, tmp_path)
    credentials = write_credentials(tmp_path / "credentials")
    new_credentials = write_credentials(tmp_path / "new-credentials", "another-secret")

    def add_class(bucket_name, *options):
        return cluster.run("storage-class", "add", "archive", "--s3", f"{url}/{bucket_name}", *options, check=False)

    assert "certificate" in add_class(bucket, "--credentials", credentials).stderr
    assert "SignatureDoesNotMatch" in add_class(bucket, "--credentials", new_credentials, "--ca", certificate).stderr
    assert "the bucket does not exist" in add_class("other", "--credentials", credentials, "--ca", certificate).stderr
    assert add_class(bucket, "--credentials", credentials, "--ca", certificate).returncode == 0
    prefix = cluster.run_json("storage-class", "list")[1]["directory"]

    content = random.Random(1).randbytes(MIB)
    cluster.run("volume", "create", "show")
    path = cluster.mount("show").path / "frame"
    path.write_bytes(content)
    quota = ["--quota-scope=bucket", f"--bucket={bucket}"]
    server.run_tool("radosgw-admin", "quota", "set", *quota, f"--max-size={MIB // 2}")
    server.run_tool("radosgw-admin", "quota", "enable", *quota)
    cluster.run("volume", "set", "show", "--cold-class", "archive", "--cold-after", 0)
    wait_for_problem(cluster, "the bucket is full")
    server.run_tool("radosgw-admin", "quota", "disable", *quota)
    wait_until_archived(cluster)
    [key] = list_data_objects(server, bucket, prefix)

    # No volume has these ids, and they take a second page of the listing.
    for index in range(1, LISTING_PAGE_SIZE + 1):
        server.send_request("PUT", f"/{bucket}/{prefix}1-1-{index:x}", body=b"orphan")
    cluster.run("gc")
    assert list(list_data_objects(server, bucket, prefix)) == [key]

    server.run_tool("radosgw-admin", "key", "create", "--uid=rowan", f"--access-key={ACCESS_KEY_ID}",
                    "--secret=another-secret")
    try:
        wait_for_problem(cluster, "does not accept the credentials")
        cluster.run("storage-class", "set", "archive", "--credentials", new_credentials)
        wait_until(lambda: cluster.run("fsck", check=False).returncode == 0, "the stores have the credentials")
    finally:
        server.run_tool("radosgw-admin", "key", "create", "--uid=rowan", f"--access-key={ACCESS_KEY_ID}",
                        f"--secret={SECRET_ACCESS_KEY}")
    cluster.run("storage-class", "set", "archive", "--credentials", credentials)

    stored = server.send_request("GET", f"/{bucket}/{key}")
    server.send_request("PUT", f"/{bucket}/{key}", body=flip_bit(Response(200, {}, stored)).body)
    wait_until(lambda: "/frame" in cluster.run("fsck", check=False).stdout, "fsck names the damaged file")
    assert_no_secrets(cluster, "another-secret")


def create_archived_show(create_cluster, server, tmp_path, contents, url=None, cell_count=1):
    """Returns the cluster, its bucket and the class's directory there."""
    cluster = create_cluster("--cells", cell_count, "--stores", 3, "--gateways", 1, "--sites", 0)
    bucket = server.create_bucket()
    url = url or f"http://127.0.0.1:{server.port}"
    added = cluster.run_json("storage-class", "add", "archive", "--s3", f"{url}/{bucket}",
                             "--credentials", write_credentials(tmp_path / "credentials"))
    cluster.run("volume", "create", "show")
    writer = cluster.mount("show")
    for name, content in contents.items():
        (writer.path / name).write_bytes(content)
    writer.stop()
    cluster.run("volume", "set", "show", "--cold-class", "archive", "--cold-after", 0)
    wait_until_archived(cluster)
    return cluster, bucket, added["directory"]


@pytest.mark.parametrize("is_deleted", [False, True], ids=["live", "deleted"])
def test_replica_without_the_old_objects_is_refused_during_an_outage(create_cluster, fuse, server, proxy, tmp_path,
                                                                     is_deleted):
    cluster, bucket, prefix = create_archived_show(create_cluster, server, tmp_path, {"plate": b"frames"}, proxy.url)
    if is_deleted:
        # Only a deleted volume has the objects, and its clone reads them.
        cluster.run("volume", "clone", "show", "sequel")
        cluster.run("volume", "delete", "show", "--force")
    proxy.fault = lambda _: create_error(404, "NoSuchBucket")
    replica, url = server.create_bucket(), f"http://127.0.0.1:{server.port}"
    server.send_request("PUT", f"/{replica}/{prefix}owner", body=server.send_request("GET", f"/{bucket}/{prefix}owner"))
    set_url = ["storage-class", "set", "archive", "--s3"]
    assert "incomplete copy" in cluster.run(*set_url, f"{url}/{replica}", check=False).stderr
    cluster.run(*set_url, f"{url}/{bucket}")


@pytest.mark.parametrize("has_cold_class", [False, True], ids=["unrelated", "archiving"])
def test_new_url_needs_only_the_shards_of_archiving_volumes(create_cluster, fuse, server, proxy, tmp_path,
                                                            has_cold_class):
    cluster, bucket, _ = create_archived_show(create_cluster, server, tmp_path, {"plate": b"frames"}, proxy.url, 2)
    cluster.run("volume", "create", "scratch")
    shards_by_cell = {group["cell"]: group["name"] for group in cluster.run_json("status")["groups"]}
    for cell, name in enumerate(("show", "scratch")):
        if cluster.run_json("volume", "show", name)["shard"] != shards_by_cell[cell]:
            cluster.run("volume", "move", name, shards_by_cell[cell])
    if has_cold_class:
        cluster.run("volume", "set", "scratch", "--cold-class", "archive")
    cluster.kill_nodes("meta-3", "meta-4", "meta-5")
    proxy.fault = lambda _: create_error(404, "NoSuchBucket")
    url = f"http://127.0.0.1:{server.port}/{bucket}"
    result = cluster.run("storage-class", "set", "archive", "--s3", url, check=not has_cold_class)
    if has_cold_class:
        assert result.returncode != 0 and '"scratch"' in result.stderr and "--take-over" in result.stderr


def test_fsck_lists_only_the_files_in_a_damaged_segment(create_cluster, fuse, server, tmp_path):
    contents = {f"frame.{index}": random.Random(index).randbytes(SEGMENT_SIZE // 2) for index in range(12)}
    cluster, bucket, prefix = create_archived_show(create_cluster, server, tmp_path, contents)
    objects = list_data_objects(server, bucket, prefix)
    key = max(objects, key=objects.get)
    stored = bytearray(server.send_request("GET", f"/{bucket}/{key}"))
    stored[100] ^= 1
    server.send_request("PUT", f"/{bucket}/{key}", body=bytes(stored))
    assert len(cluster.try_json("fsck")["affected_files"]) == 2


def test_recall_of_a_clone_includes_its_snapshots(create_cluster, fuse, server, tmp_path):
    cluster, _, _ = create_archived_show(create_cluster, server, tmp_path, {"plate": random.Random(1).randbytes(MIB)})
    cluster.run("volume", "clone", "show", "sequel")
    cluster.run("snapshot", "create", "sequel", "approved")
    (cluster.mount("sequel").path / "plate").unlink()
    assert cluster.run_json("volume", "recall", "sequel")["recalled_bytes"] == MIB


def test_url_without_tls_needs_an_option(create_cluster, tmp_path):
    """The credentials are missing, so no request is made."""
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    arguments = ["storage-class", "add", "archive", "--s3", "http://s3.invalid/shows",
                 "--credentials", tmp_path / "missing"]
    assert "pass --allow-http" in cluster.run(*arguments, check=False).stderr
    assert str(tmp_path / "missing") in cluster.run(*arguments, "--allow-http", check=False).stderr


@contextlib.contextmanager
def stall_requests(proxy, is_stalled):
    """Answers no request for an object for which `is_stalled` is true. Yields an event that the first one sets."""
    has_stalled, has_ended = threading.Event(), threading.Event()

    def stall_request(request):
        if not (request.is_for_object and is_stalled(request)):
            return request.forward()
        has_stalled.set()
        has_ended.wait()

    proxy.fault = stall_request
    try:
        yield has_stalled
    finally:
        proxy.fault = None
        has_ended.set()


def import_plate(cluster, volume, size):
    path = cluster.root / "plate"
    path.write_bytes(os.urandom(size))
    cluster.run("volume", "create", volume)
    cluster.run("import", path, f"{volume}:/plate")


def start_archiving(cluster, volume, bucket_url):
    """The bucket becomes a class with the volume's name."""
    cluster.run("storage-class", "add", volume, "--s3", bucket_url,
                "--credentials", write_credentials(cluster.root / "credentials"))
    cluster.run("volume", "set", volume, "--cold-class", volume, "--cold-after", 0)


def archive_plate(cluster, volume, size, bucket_url):
    import_plate(cluster, volume, size)
    start_archiving(cluster, volume, bucket_url)
    wait_until(lambda: cluster.try_json("volume", "show", volume).get("class_bytes", {"default": 1})["default"] == 0,
               f"{volume} is in its bucket", MOVE_TIMEOUT)


def empty_caches(cluster):
    cluster.run("gc", check=False)
    cluster.stop()
    cluster.start()


@pytest.mark.xfail(reason="tier-6: a put holds the watermark of its shard's compaction", raises=AssertionError,
                   strict=False)
def test_stalled_put_does_not_fill_the_stores(create_cluster, fuse, server, proxy):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0, "--set", "store.capacity=200M",
                             "--set", "meta.shards_per_cell=1")
    file_size, block = 120 * MIB, os.urandom(MIB // 16)
    import_plate(cluster, "shots", file_size)
    import_plate(cluster, "show", MIB)
    path = cluster.mount("shots", "--io-timeout", 20).path / "plate"
    generator, errors = random.Random(1), []
    with stall_requests(proxy, lambda request: len(request.body) >= MIB) as has_stalled:
        start_archiving(cluster, "show", f"{proxy.url}/{server.create_bucket()}")
        wait_until(has_stalled.is_set, "the put has begun", MOVE_TIMEOUT)
        try:
            with open(path, "r+b", 0) as file:
                for _ in range(2 * file_size // len(block)):
                    os.pwrite(file.fileno(), block, generator.randrange(0, file_size, len(block)))
        except OSError as error:
            errors.append(error.strerror)
    assert errors == []


@pytest.mark.xfail(reason="tier-8: all classes share a store's pending segments", raises=AssertionError, strict=False)
def test_hung_bucket_does_not_delay_a_read_from_another(create_cluster, fuse, server, proxy):
    """Only one store stays up, so that reads of 128 MiB take all pending segments."""
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    mebibyte_count, host_count = 200, 4
    archive_plate(cluster, "show", mebibyte_count * MIB, f"{proxy.url}/{server.create_bucket()}")
    archive_plate(cluster, "library", MIB, f"http://127.0.0.1:{server.port}/{server.create_bucket()}")
    empty_caches(cluster)
    hung_paths = [cluster.mount("show", "--io-timeout", 30).path / "plate" for _ in range(host_count)]
    healthy_path = cluster.mount("library", "--io-timeout", 30).path / "plate"
    cluster.kill_nodes("store-1", "store-2")
    with stall_requests(proxy, lambda request: request.method == "GET") as has_stalled:
        with start_readers([(hung_paths[index % host_count], index * MIB) for index in range(mebibyte_count)]):
            wait_until(has_stalled.is_set, "a read has reached the bucket")
            time.sleep(5)
            with start_readers([(healthy_path, 0)]) as reader:
                assert succeeds_within(reader, 10)


def find_store_by_port(cluster, port):
    """Returns the store that has a TCP socket with the local `port`, or None."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    targets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    for name in cluster.list_nodes("store"):
        for link in Path(f"/proc/{cluster.get_pid(name)}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(link) in targets:
                    return name
    return None


@pytest.mark.xfail(reason="tier-9: no other store is asked until five attempts of the first have timed out",
                   raises=AssertionError, strict=False)
def test_read_avoids_a_store_whose_link_to_the_bucket_is_silent(create_cluster, fuse, server, proxy):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    archive_plate(cluster, "show", MIB, f"{proxy.url}/{server.create_bucket()}")
    empty_caches(cluster)
    path = cluster.mount("show", "--io-timeout", 30).path / "plate"
    stores = []

    def is_from_first_store(request):
        store = find_store_by_port(cluster, request.client_port)
        stores.append(store)
        return store == stores[0]

    with stall_requests(proxy, is_from_first_store) as has_stalled, start_readers([(path, 0)]) as reader:
        wait_until(has_stalled.is_set, "the read has reached the bucket")
        assert succeeds_within(reader, 10)


@pytest.mark.xfail(reason="tier-10: all channels share a site's staging window", raises=AssertionError, strict=False)
def test_hung_bucket_does_not_delay_the_publish_of_another_channel(create_cluster, server, proxy):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    archive_plate(cluster, "show", 150 * MIB, f"{proxy.url}/{server.create_bucket()}")
    import_plate(cluster, "assets", 100 * MIB)
    empty_caches(cluster)
    with stall_requests(proxy, lambda request: request.method == "GET") as has_stalled:
        cluster.spawn("release", "publish", "show")
        wait_until(has_stalled.is_set, "the site reads from the bucket")
        assert succeeds_within(cluster.spawn("release", "publish", "assets"), 15)
