#!/usr/bin/python3
"""Runs variants of scenarios/ports/crawler.yaml on real clusters, and prints a Markdown table."""

import argparse
import collections
import concurrent.futures
import copy
import json
import re
import shutil
import sys
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from bench import simulator  # noqa: E402

SCENARIO_DIRECTORY = simulator.SCENARIO_DIRECTORY / "ports"
SCRAPE_INTERVAL_SECONDS = 1
COLUMNS = ["case", "refused", "failed", "violations", "crawler/s", "peak leases", "utilization", "grants/s",
           "grant p99", "waited", "set-up p50 / p99 (ms)"]

Document = simulator.Document
Samples = dict[tuple[str, str], float]


def make_crawler_case(factor: int, crawler_count: int = 1, destination_count: int = 1, **gateway: int) -> Document:
    """Returns the crawler scenario with `crawler_count` crawlers, each at `factor` times its rate."""
    scenario = simulator.read_scenario(SCENARIO_DIRECTORY / "crawler.yaml")
    scenario["topology"]["tenants"][0]["gateway"] = gateway
    crawler = scenario["traffic"][0]
    crawler["rate"] *= factor * crawler_count
    crawler["vms"]["count"] = crawler_count
    crawler["destinations"] = {"count": destination_count, "skew": 1.0}
    if factor * crawler_count > 1:
        del scenario["expect"]["crawler"]["max_refused_fraction"]
    return scenario


def make_staggered_case() -> Document:
    """Returns a scenario in which nine more crawlers start, 2 s apart, after the first has drained the pool."""
    scenario = make_crawler_case(10)
    for index in range(1, 10):
        overrides = {"name": f"crawler-{index}", "vms": {"first": index, "count": 1}, "start": f"{22 + 2 * index}s"}
        scenario["traffic"].append(scenario["traffic"][0] | overrides)
    return scenario


def make_open_case() -> Document:
    """Returns a scenario with ten crawlers in which connections stay open, so that no port can be reused early."""
    scenario = make_crawler_case(1, crawler_count=10)
    for traffic in scenario["traffic"]:
        traffic["lifetime"] = {"median": "60s"}
    return scenario


def make_cases() -> dict[str, Document]:
    cases = {
        f"{factor}x-crawlers{crawlers}-destinations{destinations}": make_crawler_case(factor, crawlers, destinations)
        for factor in (1, 10, 50) for crawlers in (1, 10) for destinations in (1, 1000)
    }
    cases["open-connections"] = make_open_case()
    cases["10x-staggered"] = make_staggered_case()
    for factor in (1, 10):
        cases[f"{factor}x-static"] = make_crawler_case(factor, min_ports_per_vm=320, max_ports_per_vm=320)
    for block_size in (16, 32, 128, 256):
        cases[f"10x-block{block_size}"] = make_crawler_case(10, block_size=block_size)
    for path in sorted(SCENARIO_DIRECTORY.glob("*.yaml")):
        if path.stem != "crawler":
            cases[path.stem] = simulator.read_scenario(path)
    for block_size in (16, 256):
        scenario = cases[f"burst-block{block_size}"] = copy.deepcopy(cases["burst"])
        scenario["topology"]["tenants"][0]["gateway"] = {"block_size": block_size}
    return cases


def scrape_agent(endpoint: str) -> Samples:
    """Returns the unlabelled samples and histogram buckets of one agent, by name and bound."""
    text = simulator.fetch_text(f"http://{endpoint}/metrics")
    samples = re.findall(r'^(\w+)(?:\{le="(.*)"\})? (\S+)$', text, re.MULTILINE)
    return {(name, bound): float(value) for name, bound, value in samples}


def scrape_agents(process: psutil.Process, samples_by_agent: dict[str, list[Samples]]) -> None:
    """Appends a scrape of each agent below `process`. Earlier scrapes are dropped until it has a flow."""
    for child in process.children(recursive=True):
        try:
            match = re.search(r"blocknat-agent\S* .*--metrics[ =](\S+)", " ".join(child.cmdline()))
            if match:
                samples = scrape_agent(match[1])
                has_flows = samples["blocknat_agent_created_flows_total", ""] > 0
                samples_by_agent[match[1]] = [*samples_by_agent.get(match[1], []), samples] if has_flows else [samples]
        except (OSError, psutil.Error):
            continue


def run_case(name: str, scenario: Document, options: argparse.Namespace) -> list[str]:
    """Runs one scenario, and returns its row of the table."""
    stem = options.output_directory / name
    stem.with_suffix(".yaml").write_text(json.dumps(scenario))
    stem.with_suffix(".json").unlink(missing_ok=True)
    samples_by_agent: dict[str, list[Samples]] = {}
    with simulator.start_simulator(scenario, binary_directory=options.binary_directory) as run:
        process = psutil.Process(run.process.pid)
        while psutil.wait_procs([process], timeout=SCRAPE_INTERVAL_SECONDS)[1]:
            scrape_agents(process, samples_by_agent)
        for path in filter(Path.exists, [run.log_path, run.report_path]):
            shutil.copy(path, stem.with_suffix(path.suffix))
    if not stem.with_suffix(".json").exists():
        return [name, f"no report: see {stem.with_suffix('.log')}"]
    totals: Samples = collections.defaultdict(float)
    for scrapes in samples_by_agent.values():
        for key, value in scrapes[-1].items():
            totals[key] += value - scrapes[0][key]
    return [name, *summarize_run(json.loads(stem.with_suffix(".json").read_text()), totals)]


def summarize_run(report: Document, metrics: Samples) -> list[str]:
    groups: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for name, counts in report["classes"].items():
        groups[re.sub(r"-\d+$", "", name)].update({key: counts[key] for key in ("offered", "established", "refused")})
    duration_seconds = report["timeline"][-1]["at_ms"] / 1000
    grant_count = metrics["blocknat_agent_grant_latency_seconds_count", ""]
    grant_p99_seconds = min(float(bound) for (name, bound), count in metrics.items()
                            if name == "blocknat_agent_grant_latency_seconds_bucket" and count >= 0.99 * grant_count)
    return [
        ", ".join(f"{name} {100 * group['refused'] / group['offered']:.3g}%" for name, group in groups.items()),
        str(sum(counts["failed"] for counts in report["classes"].values())),
        str(sum(report["violations"].values())),
        f"{groups['crawler']['established'] / duration_seconds:.0f}",
        str(report["peak_lease_count"]),
        f"{report['leased_port_utilization']:.0%}",
        f"{grant_count / duration_seconds:.1f}",
        f"≤ {1000 * grant_p99_seconds:g} ms",
        f"{metrics['blocknat_agent_grant_waits_total', ''] / metrics['blocknat_agent_created_flows_total', '']:.4%}",
        ", ".join(f"{name} {counts['setup_us']['p50'] / 1000:.1f} / {counts['setup_us']['p99'] / 1000:.1f}"
                  for name, counts in report["classes"].items() if name in groups),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="regular expression that selects cases by name")
    parser.add_argument("--jobs", type=int, default=1, help="clusters that run at the same time")
    parser.add_argument("--binary-directory", type=Path, default=simulator.BINARY_DIRECTORY)
    parser.add_argument("--output-directory", type=Path, default=simulator.REPOSITORY_DIRECTORY / "build/ports")
    options = parser.parse_args()
    cases = {name: scenario for name, scenario in make_cases().items() if re.search(options.pattern, name)}
    if not cases:
        parser.error(f"pattern={options.pattern!r} matches none of: {', '.join(make_cases())}")
    options.output_directory.mkdir(parents=True, exist_ok=True)
    print(f"| {' | '.join(COLUMNS)} |\n|{' --- |' * len(COLUMNS)}")
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        for row in executor.map(lambda name: run_case(name, cases[name], options), cases):
            print(f"| {' | '.join(row)} |", flush=True)


if __name__ == "__main__":
    main()
