"""Metrics, health endpoints, JSON logs, `rowan top`, and the status page in a browser."""

import contextlib
import itertools
import json
import math
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
from collections import Counter
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import wait_until
from harness.processes import ROWAN_BINARY
from monitoring_support import fetch, fetch_metrics
from mount_support import start_python
from wait_report import read_waits

ALERTS_PATH = Path(__file__).resolve().parents[2] / "deploy/alerts.yml"
MIB = 1 << 20
PHONE_SIZE = (400, 800)


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--gateways", 2, "--sites", 2, "--set", "http_address=127.0.0.1:0",
                             "--set", "log_format=json")
    cluster.run("volume", "create", "assets")
    (cluster.root / "texture").write_bytes(os.urandom(3 * MIB))
    return cluster


@contextlib.contextmanager
def start_dashboard(cluster):
    process = subprocess.Popen([ROWAN_BINARY, "--config", cluster.config, "dashboard", "--listen", "127.0.0.1:0"],
                               stdout=subprocess.PIPE, text=True)
    process.url, process.token = re.search(r"(http://\S+/)(?:#token=(\w+))?", process.stdout.readline()).groups()
    yield process
    process.terminate()
    assert process.wait(timeout=30) == 0


@pytest.fixture
def dashboard(cluster):
    with start_dashboard(cluster) as process:
        yield process


@pytest.fixture
def import_load(cluster):
    """Writes to the volume "assets" through gateway-1 until the test ends."""
    is_stopping = threading.Event()

    def import_repeatedly():
        while not is_stopping.is_set():
            cluster.run("import", "--ignore-times", "--gateway", "gateway-1", cluster.root / "texture", "assets")

    thread = threading.Thread(target=import_repeatedly)
    thread.start()
    yield
    is_stopping.set()
    thread.join()


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                 *(["no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def list_node_urls(dashboard):
    return {group["labels"]["node"]: f"http://{group['targets'][0]}/"
            for group in json.loads(fetch(dashboard.url + "targets")[1])}


def get_text(browser, element_id):
    return browser.execute_script("return document.getElementById(arguments[0]).innerText", element_id)


def test_node_metrics_count_requests_and_cover_alert_rules(cluster, dashboard, create_cluster):
    source = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    source.run("volume", "create", "shots")
    source.run("mirror", "shots", "--to", cluster.config)
    wait_until(lambda: 'rowan_mirror_lag_seconds{volume="shots"}' in fetch_metrics(dashboard.url))
    cluster.run("import", "--gateway", "gateway-0", "--ignore-times", cluster.root / "texture", "assets")
    cluster.run("release", "publish", "assets")
    urls = list_node_urls(dashboard)
    assert sorted(urls) == cluster.list_nodes()
    gateways = [fetch_metrics(urls[name]) for name in cluster.list_nodes("gateway")]
    assert sum(metrics["rowan_gateway_written_bytes_total"] for metrics in gateways) == 3 * MIB
    for metrics in gateways:
        write_count = metrics['rowan_request_duration_seconds_count{operation="write"}']
        assert write_count == metrics['rowan_request_duration_seconds_bucket{operation="write",le="+Inf"}']
        mutation_count = metrics['rowan_rpc_requests_total{method="Mutate"}']
        assert metrics["rowan_gateway_writes_total"] <= write_count <= mutation_count
    addresses = [url.split("/")[2] for url in urls.values()]
    counts = {stage: count for (stage, bound), count in sum(map(read_waits, addresses), Counter()).items()
              if bound == math.inf}
    assert counts["write_payload"] >= sum(metrics["rowan_gateway_writes_total"] for metrics in gateways) > 0
    assert all(counts[stage] > 0 for stage in ("admission", "commit_queue", "commit_call", "leader_commit",
                                               "raft_replication", "raft_apply", "validation_call"))
    wait_until(lambda: fetch_metrics(dashboard.url).get('rowan_channel_current_release{channel="assets"}') == 1)
    names = {series.split("{")[0] for url in (dashboard.url, *urls.values()) for series in fetch_metrics(url)}
    assert set(re.findall(r"rowan_\w+", ALERTS_PATH.read_text())) <= names


def test_health_endpoints_follow_failures(cluster, dashboard):
    urls = list_node_urls(dashboard)
    wait_until(lambda: all(fetch(url + "ready")[0] == 200 for url in urls.values()), "every node is ready")
    wait_until(lambda: fetch(dashboard.url + "health") == (200, "ok\n"))
    cluster.kill_nodes("site-1")
    wait_until(lambda: fetch_metrics(dashboard.url).get('rowan_cluster_node_up{node="site-1",role="site"}') == 0)
    status_code, body = fetch(dashboard.url + "health")
    assert status_code == 503 and "site-1" in body
    cluster.kill_nodes("meta-0", "meta-1")
    wait_until(lambda: fetch_metrics(dashboard.url) == {"rowan_cluster_catalog_reachable": 0})
    wait_until(lambda: fetch(urls["gateway-0"] + "ready") == (503, "the node has no contact with the catalog\n"))
    assert fetch(urls["gateway-0"] + "health") == (200, "ok\n")
    cluster.start()
    wait_until(lambda: fetch(dashboard.url + "health")[0] == 200, "the dashboard has reconnected")


def test_http_server_refuses_bad_requests(cluster, dashboard):
    assert fetch(dashboard.url + "absent")[0] == 404
    assert fetch(dashboard.url, method="POST")[0] == 405
    assert fetch(dashboard.url, method="HEAD") == (200, "")
    assert fetch(dashboard.url, headers={"Host": "studio.example"})[0] == 403
    address = dashboard.url.split("/")[2]
    host, port = address.split(":")
    with socket.create_connection((host, port)) as idle, socket.create_connection((host, port)) as malformed:
        malformed.sendall(b"\0 not HTTP\r\n\r\n")
        assert malformed.recv(100).startswith(b"HTTP/1.1 400")
        assert fetch(dashboard.url + "?query")[0] == 200
        assert idle.recv(1) == b""
    assert "in use" in cluster.run("dashboard", "--listen", address, check=False).stderr
    assert "HOST:PORT" in cluster.run("dashboard", "--listen", "7080", check=False).stderr


def test_logs_are_json_lines(cluster):
    for name, lines in cluster.read_logs().items():
        records = [json.loads(line) for line in lines]
        assert all(list(record) == ["time", "level", "node", "message"] for record in records)
        assert any(record["node"] == name and "serves on" in record["message"] for record in records)


def test_dashboard_accumulates_the_bytes_of_each_volume(dashboard, import_load):
    series = 'rowan_volume_written_bytes_total{volume="assets"}'
    first_total = wait_until(lambda: fetch_metrics(dashboard.url).get(series))
    wait_until(lambda: fetch_metrics(dashboard.url).get(series, 0) >= first_total + 6 * MIB)


def test_top_attributes_load(cluster, import_load):
    load = wait_until(lambda: (result := cluster.run_json("top"))["total"]["writes_per_second"] and result)
    written_rate = load["total"]["written_bytes_per_second"]
    assert [(row["name"], row["written_bytes_per_second"]) for row in load["volumes"]] == [("assets", written_rate)]
    assert [(row["name"], row["written_bytes_per_second"]) for row in load["clients"]] == [("admin", written_rate)]
    assert load["servers"][0]["name"] == "gateway-1" and len(load["servers"]) == 4
    assert 0 < load["total"]["write_p50_ms"] <= load["total"]["write_p99_ms"]
    assert re.search(r"^gateway-1 .*^VOLUME .*^CLIENT ", cluster.run("top", "--once").stdout, re.M | re.S)


def test_page_descends_into_directories(cluster, dashboard, browser):
    source = cluster.root / "source"
    (source / "<b>props" / "chair").mkdir(parents=True)
    (source / "<b>props" / "chair" / "texture").write_bytes(bytes(2 * MIB))
    (source / "notes").write_bytes(bytes(MIB))
    cluster.run("import", source, "assets")
    browser.get(f"{dashboard.url}#token={dashboard.token}")

    def click_button(selector):
        browser.execute_script("document.querySelector(arguments[0]).click()", selector)

    for expected_text in ("assets\n3 MiB", "<b>props\n2 MiB · 1 file\n(files)\n1 MiB · 1 file", "chair\n2 MiB"):
        wait_until(lambda: get_text(browser, "treemap").startswith(expected_text), expected_text)
        click_button("#treemap button")
    assert get_text(browser, "treemap-path") == "All volumes / assets / <b>props / chair"
    click_button("#treemap-path button")
    wait_until(lambda: get_text(browser, "treemap").startswith("assets"))
    usage_url = f"{dashboard.url}usage.json?token={dashboard.token}"
    assert fetch(usage_url + "&volume=absent")[0] == 404
    assert fetch(usage_url + "&volume=assets&directory=x")[0] == 400


def test_names_of_directories_and_files_need_the_token(cluster, dashboard, fuse):
    cluster.run("release", "publish", "assets")
    mount = cluster.mount("assets").path
    (mount / "sequel").mkdir(mode=0o700)
    script = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'x'); os.kill(os.getpid(), 9)"
    subprocess.run([sys.executable, "-c", script, mount / "sequel/poster"])
    for path in ("usage.json?volume=assets&", "state.json?"):
        wait_until(lambda: "sequel" in fetch(f"{dashboard.url}{path}token={dashboard.token}")[1], path)
        for query in ("", "token=", "token=" + "0" * 32):
            assert "sequel" not in fetch(dashboard.url + path + query)[1]
    assert fetch(dashboard.url + "usage.json?volume=assets")[0] == 403
    for path in ("metrics", "health", "targets"):
        assert "sequel" not in fetch(dashboard.url + path)[1]
    assert fetch_metrics(dashboard.url)['rowan_cluster_findings{kind="publish_blocked"}'] == 1


def test_page_shows_load_release_and_failure(cluster, dashboard, import_load, browser):
    browser.get(dashboard.url)
    wait_until(lambda: get_text(browser, "verdict") == "Healthy" and "assets" in get_text(browser, "volumes"))
    assert "admin" in get_text(browser, "clients")
    wait_until(lambda: socket.gethostname() in get_text(browser, "hosts"))
    wait_until(lambda: "Requests/s" in get_text(browser, "users"))
    assert all(name in get_text(browser, "nodes") for name in cluster.list_nodes())
    wait_until(lambda: browser.execute_script(
        "return document.querySelector('#throughput-chart path.orange').getBBox().height") > 0, "the chart has a line")
    cluster.kill_nodes("site-1")
    wait_until(lambda: "site-1" in get_text(browser, "problems"))
    assert get_text(browser, "verdict") == "Degraded"
    # "assets" cannot be published while `import_load` leaves a file in it unfinished (I17).
    cluster.run("volume", "create", "models")
    cluster.run("release", "publish", "nightly", "models")
    expected_pattern = r"nightly #1\s+current\s+on 1 of 2 sites.*site-1\s+down"
    wait_until(lambda: re.search(expected_pattern, get_text(browser, "releases"), re.S))
    assert browser.get_log("browser") == []
    resources = browser.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert all(url.startswith(dashboard.url) for url in resources)
    dashboard.terminate()
    wait_until(lambda: get_text(browser, "verdict") == "Disconnected")


def test_page_shows_markup_as_text(dashboard, browser):
    markup = '<img src="data:,">&amp;'
    state = json.loads(fetch(dashboard.url + "state.json")[1])
    state["status"]["findings"] = [{"severity": "degraded", "description": markup}]
    state["status"]["nodes"][0].update(name=markup, problems=[markup])
    state["load"]["clients"] = [{**state["load"]["total"], "name": markup}]
    browser.get(dashboard.url)
    text, image_count = browser.execute_script(
        "renderState(arguments[0]); return [document.body.textContent, document.images.length]", state)
    assert (text.count(markup), image_count) == (4, 0)


def test_page_shows_volumes_and_hosts_on_older_releases(cluster, dashboard, import_load, browser, fuse):
    names = [f"dragon-seq010-shot00{index}-cache" for index in (1, 2)]
    for name in names:
        cluster.run("volume", "create", name, "--quota", "1G")
    cluster.run("import", cluster.root / "texture", names[1])
    cluster.run("release", "publish", "nightly", names[1])
    browser.set_window_size(*PHONE_SIZE)
    browser.get(dashboard.url)
    with open(cluster.mount_release("nightly").path / "current" / names[1] / "texture"):
        cluster.run("release", "publish", "nightly", *names)
        expected_pattern = rf"nightly #1\s+older\s+still used by {re.escape(socket.gethostname())}"
        wait_until(lambda: re.search(expected_pattern, get_text(browser, "releases")))
    wait_until(lambda: re.search(rf"{names[1]}\s+3 MiB\s+0 B\s+1 GiB", get_text(browser, "volume-space")))
    wait_until(lambda: "assets" in get_text(browser, "volumes-by-bytes"))
    assert browser.execute_script(
        "return [...document.querySelectorAll('td')].every((cell) => cell.scrollWidth <= cell.clientWidth)")


def test_page_shows_what_it_cannot_know_as_unknown(cluster, dashboard, browser):
    browser.get(dashboard.url)
    wait_until(lambda: get_text(browser, "verdict") == "Healthy")
    cluster.kill_nodes(*cluster.list_nodes())
    with start_dashboard(cluster) as late_dashboard:
        for url, expected_nodes in ((dashboard.url, "3 of 3 unknown"), (late_dashboard.url, "Unknown.")):
            browser.get(url)
            wait_until(lambda: get_text(browser, "verdict") == "Unavailable")
            wait_until(lambda: get_text(browser, "clients") == "Unknown.")
            assert {get_text(browser, name) for name in ("releases", "capacity", "volume-space")} == {"Unknown."}
            assert expected_nodes in get_text(browser, "nodes")
            assert browser.execute_script("return document.querySelector('.tile.green')") is None


def test_page_of_a_large_cluster_is_short_and_keeps_a_selection(dashboard, browser):
    state = json.loads(fetch(dashboard.url + "state.json")[1])
    templates = {node["role"]: node for node in state["status"]["nodes"]}
    nodes = [{**templates[role], "name": f"{role}-{index}", "state": "up", "problems": []}
             for role, count in (("meta", 3), ("store", 12), ("site", 40), ("gateway", 120)) for index in range(count)]
    nodes[-1]["state"], nodes[-2]["state"] = "down", "fenced"
    findings = [{"severity": "data at risk", "description": "first"}, {"severity": "degraded", "description": "second"}]
    state["status"].update(nodes=nodes, healthy=False, findings=findings)
    browser.set_window_size(*PHONE_SIZE)
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                            {"source": f"var mockState = {json.dumps(state)}; "
                                       "fetch = async () => Response.json(mockState);"})
    browser.get(dashboard.url)
    wait_until(lambda: get_text(browser, "verdict") == "Data at risk")
    assert re.findall(r"\w+-\d+", get_text(browser, "nodes")) == ["gateway-119", "gateway-118"]
    assert browser.execute_script("return document.body.scrollHeight") < 3 * PHONE_SIZE[1]

    browser.execute_script("getSelection().selectAllChildren(document.querySelector('#problems li'));"
                           "mockState.status.findings.shift()")
    wait_until(lambda: get_text(browser, "verdict") == "Degraded")
    assert browser.execute_script("return getSelection().toString()") == "Data at risk: first"
    browser.execute_script("getSelection().empty()")
    wait_until(lambda: get_text(browser, "problems") == "Degraded: second")


def test_page_with_a_notice_needs_attention(cluster, dashboard, browser):
    cluster.run("gateway", "fence", "gateway-0")
    browser.get(dashboard.url)
    wait_until(lambda: get_text(browser, "verdict") == "Needs attention")
    cluster.run("gateway", "unfence", "gateway-0")
    wait_until(lambda: get_text(browser, "verdict") == "Healthy")


def test_page_separates_numbers_at_1024_pixels(dashboard, browser):
    state = json.loads(fetch(dashboard.url + "state.json")[1])
    load = dict.fromkeys(state["load"]["total"], 88.8 * MIB)
    state["load"]["clients"] = [{**load, "name": "render"}]
    state["history"] = [{**load, "time": state["time"]}]
    browser.set_window_size(1024, 768)
    browser.get(dashboard.url)
    gaps, overflow_count = browser.execute_script("""
        renderState(arguments[0]);
        const boxes = [...document.querySelectorAll("#clients td")].map((cell) => {
          const range = new Range();
          range.selectNodeContents(cell);
          return range.getBoundingClientRect();
        });
        const legends = [...document.querySelectorAll(".legend")];
        return [boxes.slice(1).map((box, index) => box.left - boxes[index].right),
                legends.filter((legend) => legend.scrollWidth > legend.clientWidth).length];""", state)
    assert min(gaps) >= 5 and overflow_count == 0


def wait_for_notice(cluster, dashboard, browser, kind, expected_text):
    """Waits until the page, `rowan status` and the metrics agree on a notice, for which an alert exists."""
    browser.get(dashboard.url + (f"#token={dashboard.token}" if kind == "publish_blocked" else ""))
    wait_until(lambda: expected_text in get_text(browser, "problems"), f"the page shows {expected_text!r}")
    assert get_text(browser, "verdict") != "Healthy"
    findings = cluster.run_json("status")["findings"]
    assert any(entry["kind"] == kind and expected_text in entry["description"] for entry in findings)
    series = f'rowan_cluster_findings{{kind="{kind}"}}'
    assert fetch_metrics(dashboard.url)[series] > 0 and series in ALERTS_PATH.read_text()


def wait_for_healthy_page(dashboard, browser):
    browser.get(dashboard.url)
    wait_until(lambda: get_text(browser, "verdict") == "Healthy")
    assert {value for series, value in fetch_metrics(dashboard.url).items() if "cluster_findings" in series} == {0}


def record_verdicts(browser):
    """Appends each verdict that the page shows from now on to its variable `verdicts`."""
    browser.execute_script("""
        const element = document.getElementById("verdict");
        window.verdicts = [];
        new MutationObserver(() => verdicts.push(element.textContent)).observe(element, {childList: true});""")


def test_page_shows_a_blocked_publish(cluster, dashboard, browser, fuse):
    cluster.run("release", "publish", "nightly", "assets")
    script = "import sys; file = open(sys.argv[1], 'wb', 0); file.write(b'half'); print(flush=True); input()"
    writer = start_python(script, cluster.mount("assets").path / "texture")
    writer.stdout.readline()
    wait_for_healthy_page(dashboard, browser)
    writer.kill()
    writer.wait()
    wait_for_notice(cluster, dashboard, browser, "publish_blocked", "the next publish of nightly is blocked")
    # The dashboard asks the shards on only some of its polls.
    record_verdicts(browser)
    wait_until(lambda: browser.execute_script("return verdicts.length") >= 8)
    assert "Healthy" not in browser.execute_script("return verdicts")
    cluster.run("volume", "unfinished", "assets", "--accept", "texture")
    wait_for_healthy_page(dashboard, browser)


def test_pages_of_both_clusters_show_a_dead_mirror(create_cluster, browser):
    options = ("--stores", 3, "--gateways", 1, "--sites", 0, "--set", "meta.max_mirror_lag=10s")
    source, standby = create_cluster(*options), create_cluster(*options)
    source.run("volume", "create", "shots")
    source.run("mirror", "shots", "--to", standby.config)
    with start_dashboard(source) as source_dashboard, start_dashboard(standby) as standby_dashboard:
        wait_for_notice(source, source_dashboard, browser, "mirror_behind", "a mirror of volume shots lacks")
        wait_for_notice(standby, standby_dashboard, browser, "mirror_behind", "the mirror shots still shows")
        source.spawn("mirror", "shots", "--to", standby.config, "--every", "1s")
        for dashboard in (source_dashboard, standby_dashboard):
            wait_for_healthy_page(dashboard, browser)


def test_page_shows_a_missing_scheduled_snapshot(cluster, dashboard, browser):
    cluster.run("snapshot", "schedule", "assets", "--every", "3650d", "--keep", 2)
    snapshot_name = wait_until(lambda: cluster.run_json("snapshot", "list", "assets"))[0]["name"]
    assert "schedule_overdue" not in cluster.run("--json", "status").stdout
    cluster.run("snapshot", "delete", "assets", snapshot_name)
    wait_for_notice(cluster, dashboard, browser, "schedule_overdue", "scheduled snapshot of volume assets")
    cluster.run("snapshot", "restore", "assets", snapshot_name)
    wait_for_healthy_page(dashboard, browser)


def test_page_shows_a_volume_at_its_quota(cluster, dashboard, browser):
    cluster.run("volume", "resize", "assets", "--quota", "3M")
    cluster.run("import", cluster.root / "texture", "assets")
    wait_for_notice(cluster, dashboard, browser, "volume_at_quota", "volume assets uses 3 MiB of its quota")
    assert get_text(browser, "verdict") == "Needs attention"
    cluster.run("volume", "resize", "assets", "--quota", "4M")
    wait_for_healthy_page(dashboard, browser)


def test_page_shows_nearly_full_stores(create_cluster, browser):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0, "--set", "store.capacity=256M")
    cluster.run("volume", "create", "shots")

    def import_frames(name, size):
        (cluster.root / name).write_bytes(os.urandom(size))
        cluster.run("import", cluster.root / name, "shots")

    with start_dashboard(cluster) as dashboard:
        import_frames("first", 128 * MIB)
        wait_for_healthy_page(dashboard, browser)
        for index in itertools.count():
            if (status := cluster.run_json("status"))["used_bytes"] > 0.85 * status["capacity_bytes"]:
                break
            import_frames(f"frames-{index}", 8 * MIB)
        wait_for_notice(cluster, dashboard, browser, "stores_full", "% full, with room for")
        assert get_text(browser, "verdict") == "Needs attention"
        assert browser.execute_script("return document.querySelector('#capacity .red')") is not None
        cluster.run("volume", "delete", "shots", "--purge", "--force")
        wait_for_healthy_page(dashboard, browser)


def test_page_shows_the_space_of_deleted_volumes_and_snapshots(cluster, dashboard, browser):
    cluster.run("volume", "create", "shots")
    for volume in ("assets", "shots"):
        cluster.run("import", cluster.root / "texture", volume)
    cluster.run("snapshot", "create", "assets", "old")
    (cluster.root / "texture").write_bytes(os.urandom(3 * MIB))
    cluster.run("import", "--ignore-times", cluster.root / "texture", "assets")
    cluster.run("snapshot", "delete", "assets", "old")
    cluster.run("volume", "delete", "shots")
    browser.get(dashboard.url)
    for expected_pattern in (r"assets\s+3 MiB\s+3 MiB \(1 deleted\)", r"shots \(deleted\)\s+3 MiB"):
        wait_until(lambda: re.search(expected_pattern, get_text(browser, "volume-space")), expected_pattern)
    metrics = fetch_metrics(dashboard.url)
    assert metrics["rowan_cluster_deleted_volume_bytes"] == 3 * MIB
    assert metrics['rowan_volume_deleted_snapshots{volume="assets"}'] == 1


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_node"])
def test_loss_of_the_catalog_leader_is_no_outage_on_the_page(cluster, dashboard, browser, fault):
    browser.get(dashboard.url)
    wait_until(lambda: get_text(browser, "verdict") == "Healthy")
    record_verdicts(browser)
    leader = cluster.get_leader()
    getattr(cluster, fault)(leader)
    states = []

    def poll_state():
        states.append(json.loads(fetch(dashboard.url + "state.json")[1]))
        return f"{leader} has been silent" in get_text(browser, "problems")

    wait_until(poll_state)
    assert set(browser.execute_script("return verdicts")) <= {"Healthy", "Electing a leader", "Degraded"}
    for state in states:
        assert state["catalog_error"] is None and state["status"]["capacity_bytes"] > 0
        assert all(leader in problem for problem in state["status"]["problems"])


@pytest.mark.parametrize("script", [
    "exec 3<{texture}", "cd {release}", "{rowan} release exec {root} -- sh -c '{wait}'; exit",
], ids=["open file", "working directory", "pin"])
def test_older_release_is_still_used_only_by_a_program(cluster, dashboard, browser, fuse, script):
    cluster.run("import", cluster.root / "texture", "assets")
    cluster.run("release", "publish", "assets")
    roots = [cluster.mount_release("assets").path for _ in range(2)]
    for root in roots:
        assert len((root / "current/assets/texture").read_bytes()) == 3 * MIB
    wait_script = "echo started; read line; exit"
    script = script.format(rowan=ROWAN_BINARY, root=roots[0], release=roots[0] / "current",
                           texture=roots[0] / "current/assets/texture", wait=wait_script)

    def get_older_text():
        return "".join(re.findall(r"#1\s+older\s+still used by (.*)", get_text(browser, "releases")))

    browser.get(dashboard.url)
    with subprocess.Popen(["sh", "-c", f"{script}; {wait_script}"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as program:
        program.stdout.readline()
        wait_until(lambda: "used by 2 hosts" in get_text(browser, "releases"))
        cluster.run("release", "publish", "assets")
        wait_until(lambda: get_older_text() == socket.gethostname(), "only one of the mounts uses release 1")
    wait_until(lambda: get_older_text() == "", "no mount uses release 1")
