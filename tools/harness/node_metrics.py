"""The Prometheus metrics of Rowan's nodes: their increase during a run, and its sum for each role."""

import math
import re
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from http.client import HTTPException

# By series: a name with its labels, without the prefix `rowan_`.
Metrics = dict[str, float]

FETCH_TIMEOUT = 3
CUMULATIVE_PATTERN = re.compile(r"\w+_(total|bucket|sum|count)(\{|$)")
BUCKET_PATTERN = re.compile(r'(\w+)_bucket\{(.*?),?le="([^"]+)"\}')


def fetch_metrics(addresses_by_name: dict[str, str]) -> dict[str, Metrics]:
    """Omits the nodes that do not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = {}
    for name, address in addresses_by_name.items():
        with suppress(OSError, HTTPException), opener.open(f"http://{address}/metrics", None, FETCH_TIMEOUT) as page:
            metrics[name] = {series: float(value) for series, value
                             in re.findall(r"^rowan_(.+) (\S+)$", page.read().decode(), re.MULTILINE)}
    return metrics


def subtract_metrics(last: Metrics, first: Metrics) -> Metrics:
    """Gauges keep their last value, and so does everything if the node has restarted. Omits zeros."""
    first = {series: value for series, value in first.items() if CUMULATIVE_PATTERN.match(series)}
    if any(last.get(series, 0) < value for series, value in first.items()):
        first = {}
    return {series: change for series, value in last.items() if (change := value - first.get(series, 0))}


def sum_role_metrics(metrics_by_node: dict[str, Metrics]) -> dict[str, Metrics]:
    """Returns the sums of the counters and histograms. Each meta server has its own, since leaders differ."""
    sums: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for name, metrics in metrics_by_node.items():
        role = name if name.startswith("meta-") else name.rpartition("-")[0]
        sums[role].update({series: value for series, value in metrics.items() if CUMULATIVE_PATTERN.match(series)})
    return {role: dict(sorted(metrics.items())) for role, metrics in sorted(sums.items())}


def format_role_metrics(role: str, metrics: Metrics) -> list[str]:
    """The percentiles of a histogram are bounds of its buckets."""
    histograms = defaultdict(list)
    for series, count in metrics.items():
        if match := BUCKET_PATTERN.fullmatch(series):
            histograms[match[1], f"{{{match[2]}}}" if match[2] else ""].append((float(match[3]), count))
    lines = ["", f"{role:72}{'count':>14}{'mean':>10}{'p50':>10}{'p99':>10}"]
    for (name, labels), buckets in histograms.items():
        total_count = max(count for _, count in buckets)
        percentiles = [min((bound for bound, count in buckets if count >= fraction * total_count), default=math.inf)
                       for fraction in (0.5, 0.99)]
        values = [metrics.get(f"{name}_sum{labels}", 0) / total_count, *percentiles]
        lines.append(f"  {name + labels:70}{total_count:14.0f}{''.join(f'{value:10.3g}' for value in values)}")
    return lines + [f"  {series:70}{value:14.6g}" for series, value in metrics.items() if "_total" in series]
