"""Plots the latency of puts through the two outages of a plan as SVG, and prints it by second on stderr."""

import argparse
import math
import sys
from pathlib import Path

from costs import Json
from summarize import find_latency_at_rank, load_results, merge_reports

PHASES = ["random", "random-after", "labs", "labs-after"]
OUTAGES = {"random": "10% of nodes killed", "labs": "six labs killed"}
LEFT, WIDTH = 70, 620
LATENCY_BOTTOM, REFUSAL_BOTTOM = 210, 310
PIXELS_PER_DECADE, PIXELS_PER_PERCENT = 80, 7


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds every machine's output directory")
    directory = parser.parse_args().directory
    reports = [merge_reports(load_results(directory, f"report-{phase}")) for phase in PHASES]
    puts = [second["put"] for report in reports for second in report["timeline"].values() if "put" in second]
    times = {sample["phase"]: sample["time"] for sample in max(load_results(directory, "samples"), key=len)}
    scale = WIDTH / len(puts)
    print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 820 350" font-family="sans-serif" font-size="12">')
    print('<title>Puts through two outages</title><rect width="820" height="350" fill="white"/>')
    for name, label in OUTAGES.items():
        start, end = (LEFT + scale * (times[f"{name}-{step}"] - times[PHASES[0]]) for step in ["kill", "restart"])
        print(f'<path d="M{start:.0f} 5H{end:.0f}V{REFUSAL_BOTTOM}H{start:.0f}" fill="#eee"/>')
        print_label((start + end) / 2, 18, label, "middle")
        kill_second = round(times[f"{name}-kill"] - times[PHASES[0]])
        p99 = compute_saved_percentile(puts[kill_second + 10 : kill_second + 20], 0.99)
        print(f"{label}: p99 {p99 // 1000} ms from 10 to 20 s after the kill", file=sys.stderr)
    for milliseconds in [100, 250, 1000, 10_000]:
        print_grid_line(compute_latency_y(milliseconds * 1000), f"{milliseconds} ms")
    for percent in [0, 5, 10]:
        print_grid_line(REFUSAL_BOTTOM - PIXELS_PER_PERCENT * percent, f"{percent}%")
    for second in range(0, len(puts), 20):
        print_label(LEFT + scale * second, REFUSAL_BOTTOM + 15, str(second), "middle")
    print_label(LEFT + WIDTH / 2, REFUSAL_BOTTOM + 32, "scheduled start (s)", "middle")
    p50s, p99s = ([compute_saved_percentile([put], share) for put in puts] for share in [0.5, 0.99])
    percents = [100 - 100 * put["counts"].get("ok", 0) / sum(put["counts"].values()) for put in puts]
    print_series("p50 of saved puts", "#1f77b4", [compute_latency_y(latency) for latency in p50s])
    print_series("p99 of saved puts", "#d62728", [compute_latency_y(latency) for latency in p99s])
    print_series("refused puts", "#333", [REFUSAL_BOTTOM - PIXELS_PER_PERCENT * percent for percent in percents])
    for second, (p50, p99, percent) in enumerate(zip(p50s, p99s, percents, strict=True)):
        print(f"{second} s: p50 {p50 // 1000} ms, p99 {p99 // 1000} ms, {percent:.1f}% refused", file=sys.stderr)


def compute_saved_percentile(distributions: list[Json], share: float) -> int:
    """Refusals count as the timeout, so the saved operations are the lowest in the histogram."""
    saved_count = sum(distribution["counts"].get("ok", 0) for distribution in distributions)
    return find_latency_at_rank(distributions, share * saved_count)


def compute_latency_y(latency_us: int) -> float:
    return LATENCY_BOTTOM - PIXELS_PER_DECADE * math.log10(latency_us / 60_000)


def print_series(label: str, color: str, heights: list[float]) -> None:
    points = " ".join(f"{LEFT + WIDTH * (index + 0.5) / len(heights):.0f},{y:.0f}" for index, y in enumerate(heights))
    print(f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="1.5"/>')
    print_label(LEFT + WIDTH + 6, heights[-1] + 4, label, "start")


def print_grid_line(y: float, label: str) -> None:
    print(f'<path d="M{LEFT} {y:.0f}h{WIDTH}" stroke="#ccc"/>')
    print_label(LEFT - 4, y + 4, label, "end")


def print_label(x: float, y: float, text: str, anchor: str) -> None:
    print(f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{text}</text>')


if __name__ == "__main__":
    main()
