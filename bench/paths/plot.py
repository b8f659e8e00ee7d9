"""Plots the median set-up p99 against the offered rate, from the CSV output of bench.paths.sweep.

Run it from the repository: /usr/bin/python3 -m bench.paths.plot INPUT.csv OUTPUT.svg
"""

import argparse
import collections
import csv
import statistics
import subprocess
from pathlib import Path

GNUPLOT_SCRIPT = """
set terminal svg size 760,400 font "sans,13" noenhanced background "white"
set xlabel "offered TCP connections/s, thousands"
set ylabel "set-up p99, ms"
set logscale y
set xrange [0:*]
set grid
set key outside right top
"""
BLOCKNAT_TITLES = {"tunnel": "blocknat, TAP", "direct egress": "blocknat, TAP, direct",
                   "AF_XDP": "blocknat, AF_XDP", "DPDK": "blocknat, DPDK"}
TARGET_P99_MILLISECONDS = 5

# Each round's set-up p99 in milliseconds, by system and rate.
Samples = dict[str, dict[int, list[float]]]


def read_samples(path: Path) -> Samples:
    samples: Samples = collections.defaultdict(lambda: collections.defaultdict(list))
    with path.open(newline="", encoding="utf-8-sig") as file:
        for row in csv.DictReader(file):
            samples[row["system"]][int(row["connections_per_second"])].append(float(row["setup_p99_us"]) / 1000)
    return samples


def format_points(samples_by_rate: dict[int, list[float]]) -> str:
    """A round that saturated at a lower rate counts as infinite, so a curve ends where most rounds do."""
    round_count = max(map(len, samples_by_rate.values()))
    return "\n".join(
        f"{rate / 1000} {statistics.median_low(values + [float('inf')] * (round_count - len(values)))}"
        for rate, values in sorted(samples_by_rate.items()) if 2 * len(values) > round_count)


def make_script(samples: Samples) -> str:
    blocks = "".join(f"$system{index} << END\n{format_points(samples_by_rate)}\nEND\n"
                     for index, samples_by_rate in enumerate(samples.values()))
    curves = [f"$system{index} with linespoints linewidth 2 dashtype {1 if system in BLOCKNAT_TITLES else 2} "
              f"title '{BLOCKNAT_TITLES.get(system, system)}'" for index, system in enumerate(samples)]
    target = f"{TARGET_P99_MILLISECONDS} linecolor 'black' dashtype 3 title 'target'"
    return f"{blocks}{GNUPLOT_SCRIPT}set samples 2\nplot {', '.join([*curves, target])}\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path, help="CSV file to read")
    parser.add_argument("output", type=Path, help="SVG file to write")
    options = parser.parse_args()
    options.output.write_bytes(
        subprocess.check_output(["gnuplot"], input=make_script(read_samples(options.input)).encode()))


if __name__ == "__main__":
    main()
