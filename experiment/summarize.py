"""Prints the cell rows of results.txt as a Markdown table and writes a plot to SVG_PATH.

Usage: summarize.py SVG_PATH
"""

import re
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

ROW_PATTERN = re.compile(
    r"interval_s=([\d.]+)(\S*) seed=\d+ current=(\S+)/(\S+) revoke=(\S+)/(\S+)/(\d+)"
    r" reading=\S+/(\S+) command=(\S+)"
)
COLORS = {"A": "#0072b2", "B": "#d55e00", "Hybrid": "#009e73"}


def read_runs():
    text = Path(__file__).with_name("results.txt").read_text().split("# strip")[0]
    runs = defaultdict(list)
    for line in text.splitlines():
        if match := ROW_PATTERN.match(line):
            design = "Hybrid" if "sample_count" in match[2] else "B" if match[2] else "A"
            values = [*map(float, match.groups()[2:]), "violations={}" in line]
            runs[design, round(float(match[1]) * 1000)].append(values)
    return {key: list(zip(*runs[key])) for key in sorted(runs)}


def print_table(runs):
    for (design, interval), columns in runs.items():
        current, current_p99, adoption_p99, last, hops, reading, command, passed = columns
        hop_time = median(1000 * time / count for time, count in zip(adoption_p99, hops))
        ranges = [f"{min(values):.1f}–{max(values):.1f}" for values in (last, reading, command)]
        print(
            f"| {design} | {interval} | {max(current):.3f}"
            f" | {min(current_p99):.2f}–{max(current_p99):.2f} | {ranges[0]} | {hop_time:.0f}"
            f" | {ranges[1]} | {ranges[2]} | {sum(passed)} |"
        )


def draw_panel(runs, left, column_index, title, ticks, target):
    def scale_y(current):
        return round(210 - 180 * current / ticks[-1])

    yield f'<g transform="translate({left})"><text x="135" y="16">{title}</text>'
    yield '<path d="M0 30V210H270" fill="none" stroke="#444"/>'
    yield f'<path d="M0 {scale_y(target)}H270" stroke="#888" stroke-dasharray="4"/>'
    yield '<text x="135" y="244">Time until 99% have adopted (s)</text>'
    yield from (f'<text x="{65 * time}" y="225">{time}</text>' for time in range(5))
    yield from (f'<text x="-16" y="{scale_y(tick) + 4}">{tick}</text>' for tick in ticks)
    for design, color in COLORS.items():
        points = [
            (round(65 * median(columns[2])), scale_y(median(columns[column_index])))
            for key, columns in runs.items()
            if key[0] == design
        ]
        path = " ".join(f"{x},{y}" for x, y in points)
        yield f'<polyline points="{path}" fill="none" stroke="{color}" stroke-width="2"/>'
        yield from (f'<circle cx="{x}" cy="{y}" r="3" fill="{color}"/>' for x, y in points)
    yield "</g>"


def main():
    runs = read_runs()
    print_table(runs)
    elements = [
        '<svg xmlns="http://www.w3.org/2000/svg" width="700" height="255"'
        ' font-family="sans-serif" font-size="12" text-anchor="middle">',
        '<rect width="700" height="255" fill="white"/>',
        *draw_panel(runs, 40, 0, "Median current (mA)", (0, 0.1, 0.2, 0.3, 0.4), 0.2),
        *draw_panel(runs, 365, 1, "p99 current (mA)", (0, 0.5, 1, 1.5, 2), 0.43),
        *(
            f'<text x="665" y="{44 + 18 * index}" fill="{color}">{label}</text>'
            for index, (label, color) in enumerate({**COLORS, "- - target": "#666"}.items())
        ),
        "</svg>\n",
    ]
    Path(sys.argv[1]).write_text("\n".join(elements))


if __name__ == "__main__":
    main()
