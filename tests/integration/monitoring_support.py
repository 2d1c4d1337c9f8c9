"""Shared by the tests of metrics, the status page and the audit trail."""

import urllib.error
import urllib.request
from typing import Any

from harness import Cluster


def list_records(cluster: Cluster, *arguments: object) -> list[dict[str, Any]]:
    records: list[dict[str, Any]] = cluster.run_json("volume", "audit", "shots", *arguments)["records"]
    return records


def list_changes(cluster: Cluster, *arguments: object) -> list[tuple[str, str]]:
    return [(record["action"], record["path"]) for record in list_records(cluster, *arguments)]


def fetch(url, **options):
    """Returns the status code and the body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, **options), timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def fetch_metrics(url):
    lines = [line.rsplit(" ", 1) for line in fetch(url + "metrics")[1].splitlines() if not line.startswith("#")]
    return {series: float(value) for series, value in lines}
