#!/usr/bin/python3
"""Prints an SVG bar chart of the render waves in a report of `benchmark.py --json`, with one bar per run."""

import argparse
import json
from collections import defaultdict
from html import escape
from pathlib import Path

LABEL_WIDTH = 130
PANEL_WIDTH = 310
MAX_BAR_WIDTH = 260
BAR_HEIGHT = 14
TITLE_HEIGHT = 34
PANEL_TITLES = ["Verified tasks per second", "CPU per task, ms (lower is better)"]


def format_chart(runs_by_system: dict[str, list[tuple[float, float]]]) -> str:
    """A run has one value per panel."""
    all_runs = [run for runs in runs_by_system.values() for run in runs]
    maximums = [max(values) for values in zip(*all_runs)]
    elements = [f'<text x="{LABEL_WIDTH + index * PANEL_WIDTH}" y="20" font-weight="bold">{title}</text>'
                for index, title in enumerate(PANEL_TITLES)]
    y = TITLE_HEIGHT
    for system, runs in runs_by_system.items():
        color = "#2563eb" if system == "rowan" else "#9ca3af"
        elements.append(f'<text x="{LABEL_WIDTH - 10}" y="{y + 11}" text-anchor="end">{escape(system)}</text>')
        for run in runs:
            for index, value in enumerate(run):
                x, width = LABEL_WIDTH + index * PANEL_WIDTH, round(MAX_BAR_WIDTH * value / maximums[index])
                elements.append(f'<rect x="{x}" y="{y}" width="{width}" height="{BAR_HEIGHT - 2}" fill="{color}"/>'
                                f'<text x="{x + width + 4}" y="{y + 10}">{value:,.0f}</text>')
            y += BAR_HEIGHT
        y += BAR_HEIGHT
    size = f"{LABEL_WIDTH + len(PANEL_TITLES) * PANEL_WIDTH} {y}"
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {size}" font-family="sans-serif" '
                      'font-size="12">', '<rect width="100%" height="100%" fill="white"/>', *elements, "</svg>"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    runs_by_system = defaultdict(list)
    for run in json.loads(parser.parse_args().report.read_text())["render"]:
        runs_by_system[run["name"]].append((run["tasks_per_second"], run["cpu_ms_per_task"]["machine"]))
    print(format_chart(runs_by_system))


if __name__ == "__main__":
    main()
