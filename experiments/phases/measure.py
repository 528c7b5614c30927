#!/usr/bin/env python3
"""Usage: measure.py BINARY_DIRECTORY NODE_COUNT [FLAG...]

Runs ringlog-bench with the flags on one-core local nodes, and prints when the nodes finish each phase and how they spend its time.
It needs Linux and Go. The method is in journal/measurements/where-the-time-goes.md.
"""

import collections
import concurrent.futures
import dataclasses
import json
import math
import pathlib
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

BASE_PORT = 4100
PHASE_MARKERS = {"starting servers": "start", "stage=load": "load", "stage=flush": "flush", "msg=verifying": "verification"}
# The first pattern that matches a stack names it.
CPU_CLASSES = {"network": r"net\.\(\*(conn|netFD)\)|sched\.\(\*transfer\)", "file": r"os\.\(\*File\)|[fF]datasync|[pP]write|SyncData", "compute": ""}
REQUEST_CLASSES = {"push": r"write/distributor\.", "search": r"internal/query[./]"}


@dataclasses.dataclass
class Run:
    directory: pathlib.Path
    node_count: int
    phase: str = ""
    start_times: dict[str, float] = dataclasses.field(default_factory=dict)
    is_finished: bool = False
    # Each sample has a phase, the seconds since its start, and a state.
    state_samples: list[tuple[str, float, str]] = dataclasses.field(default_factory=list)
    wait_sites: collections.Counter[tuple[str, str]] = dataclasses.field(default_factory=collections.Counter)

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self.start_times[self.phase]


def fetch(node: int, path: str, timeout_seconds: float = 2) -> bytes | None:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + node}{path}", timeout=timeout_seconds) as response:
            return response.read()
    except OSError:
        return None


def read_metric(metrics: bytes | None, pattern: str) -> float:
    return sum(float(value) for value in re.findall(rf"^{pattern}.* (\S+)$", (metrics or b"").decode(), re.MULTILINE))


def measure_start(run: Run, node: int) -> float:
    while not run.is_finished and fetch(node, "/ready") is None:
        time.sleep(0.05)
    return time.monotonic() - run.start_times["start"]


def measure_flush(run: Run, node: int) -> tuple[bytes | None, bytes | None, float]:
    """Return the node's metrics at the start of the flush, and its metrics and the seconds when its backlog is empty."""
    before = after = fetch(node, "/metrics", 30)
    while not run.is_finished and read_metric(after, "ringlog_ingester_backlog_bytes") > 0:
        time.sleep(0.2)
        after = fetch(node, "/metrics", 30)
    return before, after, time.monotonic() - run.start_times["flush"]


def read_process_state(pid: int) -> str:
    states = {path.read_text().rpartition(") ")[2][0] for path in pathlib.Path(f"/proc/{pid}/task").glob("*/stat")}
    return "down" if not states else "running" if "R" in states else "disk" if "D" in states else "waiting"


def sample_states(run: Run, bench_pid: int) -> None:
    while not run.is_finished:
        try:
            children = [pid for path in pathlib.Path(f"/proc/{bench_pid}/task").glob("*/children") for pid in path.read_text().split()]
            for pid in children:
                if b"\0serve\0" in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes():
                    run.state_samples.append((run.phase, run.get_elapsed_seconds(), read_process_state(int(pid))))
        except OSError:  # A thread or a node has ended.
            pass
        time.sleep(random.uniform(0, 0.1))


def sample_wait_sites(run: Run) -> None:
    """Count the innermost product function of the goroutines that serve clients."""
    while not run.is_finished:
        phase = run.phase
        stacks = (fetch(random.randrange(run.node_count), "/debug/pprof/goroutine?debug=1") or b"").decode().split("\n\n")
        for stack in stacks[1:] if phase == "load" else []:
            kind = next((name for name, pattern in REQUEST_CLASSES.items() if re.search(pattern, stack)), None)
            if kind and re.search(r"internal/api\b", stack):
                functions = re.findall(r"\tringlog/internal/(?:\w+/)*(\w+)\.(?:\(.*?\)\.)?(\w+)", stack)
                site = next(function for function in functions if function[0] not in ("wait", "transport") and function[1] != "systemEnvironment")
                run.wait_sites[kind, ".".join(site)] += int(stack.split()[0])
        time.sleep(random.uniform(0, 0.05))


def profile_load(run: Run, node: int) -> pathlib.Path | None:
    time.sleep(20)  # The default of --noise-start.
    path = run.directory / f"{node}.pprof"
    profile = fetch(node, "/debug/pprof/profile?seconds=38", 60)
    return path if profile and path.write_bytes(profile) else None


def classify_cpu(paths: list[pathlib.Path]) -> collections.Counter[str]:
    traces = subprocess.run(["go", "tool", "pprof", "-traces", "-unit=ms", *paths], capture_output=True, text=True, check=True).stdout
    milliseconds: collections.Counter[str] = collections.Counter()
    for trace in re.split(r"-+\+-+\n", traces)[1:-1]:
        name = next(name for name, pattern in CPU_CLASSES.items() if re.search(pattern, trace))
        milliseconds[name] += int(float(re.findall(r"([\d.]+)ms", trace)[0]))
    return milliseconds


def format_shares(counts: collections.Counter[str], limit: int = 4) -> str:
    return ", ".join(f"{name} {100 * count / counts.total():.0f}%" for name, count in counts.most_common(limit))


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def print_phase(run: Run, phase: str, finish_seconds: list[float]) -> None:
    limit = get_quantile(finish_seconds, 0.9)
    states = collections.Counter(state for name, seconds, state in run.state_samples if name == phase and seconds <= limit)
    print(f"{phase}: 50% {get_quantile(finish_seconds, 0.5):.1f} s, 90% {limit:.1f} s, last {max(finish_seconds):.1f} s",
          f"(node {finish_seconds.index(max(finish_seconds))}); {format_shares(states)}")


def print_requests(binary_directory: str, report_path: pathlib.Path) -> None:
    report = subprocess.run([f"{binary_directory}/ringlog-bench", "report", report_path], capture_output=True, text=True).stdout
    print("request, tenants: failed/429/503, p50/p99 ms")
    pattern = r"^(push|freshness|incident common|incident histogram|other search) +(burst|neighbor) +\d+ +(\d+) +(\d+) +(\d+) +\d+ +(\S+) +\S+ +(\S+)"
    for operation, group, *figures in re.findall(pattern, report, re.MULTILINE):
        print(f"{operation}, {group}: {'/'.join(figures[:3])}, {'/'.join(figures[3:])}")
    for line in re.findall(r"^(?:acknowledged|CPU seconds|cost|checker|after flush) .*", report, re.MULTILINE):
        print(re.sub(r" +", " ", line)[:66])


def main() -> None:
    binary_directory, node_count, *flags = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory, concurrent.futures.ThreadPoolExecutor(4 * int(node_count)) as executor:
        run = Run(pathlib.Path(directory), int(node_count))
        nodes, report_path = range(run.node_count), run.directory / "report.json"
        bench = subprocess.Popen(
            [f"{binary_directory}/ringlog-bench", "--nodes", node_count, "--node-cores=1", f"--base-port={BASE_PORT}", "--skip-compaction",
             "--verify-each-stage=false", "--data-dir", directory, "--report", report_path, *flags],
            stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        results: dict[str, list[concurrent.futures.Future]] = {}
        tasks = {"start": lambda node: measure_start(run, node), "load": lambda node: profile_load(run, node),
                 "flush": lambda node: measure_flush(run, node), "verification": lambda node: None}
        for line in bench.stderr or []:
            if "restarted a node" in line:
                print(line[line.index("node="):].strip())
            phase = next((phase for marker, phase in PHASE_MARKERS.items() if marker in line), None)
            if phase:
                run.start_times[phase] = time.monotonic()
                run.phase = phase
                results[phase] = [executor.submit(tasks[phase], node) for node in nodes]
            if phase == "start":
                threading.Thread(target=sample_states, args=(run, bench.pid), daemon=True).start()
                threading.Thread(target=sample_wait_sites, args=(run,), daemon=True).start()
        run.is_finished = True
        print("exit status", bench.wait())
        ready_seconds, profiles, flushes, _ = ([future.result() for future in results[phase]] for phase in PHASE_MARKERS.values())
        before, after, flush_seconds = map(list, zip(*flushes))
        print_phase(run, "start", ready_seconds)
        print_phase(run, "load", [json.loads(report_path.read_text())["load_duration"] / 1e9])
        print("CPU in the burst:", format_shares(classify_cpu([path for path in profiles if path])))
        cpu_seconds = [read_metric(metrics, "process_cpu_seconds_total") for metrics in before]
        print(f"CPU s of a node in the load: median {get_quantile(cpu_seconds, 0.5):.0f}, most {max(cpu_seconds):.0f}")
        print_phase(run, "flush", flush_seconds)
        slowest = flush_seconds.index(max(flush_seconds))
        for name, pattern, unit in (("backlog MB", "ringlog_ingester_backlog_bytes", 1e6), ("CPU s", "process_cpu_seconds_total", 1),
                                    ("bucket s", "ringlog_bucket_request_duration_seconds_sum", 1)):
            values = [abs(read_metric(after[node], pattern) - read_metric(before[node], pattern)) / unit for node in nodes]
            print(f"flush {name}: median {get_quantile(values, 0.5):.1f}, last node {values[slowest]:.1f}, sum {sum(values):.0f}")
        print("WAL MB:", round(sum(read_metric(metrics, "ringlog_ingester_wal_appended_bytes_total") for metrics in before) / 1e6))
        for kind in REQUEST_CLASSES:
            sites = collections.Counter({site: count for (name, site), count in run.wait_sites.items() if name == kind})
            print(f"{kind} waits ({sites.total()}):", format_shares(sites, 3))
        print_requests(binary_directory, report_path)


if __name__ == "__main__":
    main()
