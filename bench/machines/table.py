"""Says where the time of a run on many machines went. FOLDER has each machine's RESULTS of run.sh as a subfolder."""

import argparse
import json
import math
import re
import statistics
import subprocess
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

TICKS = "user nice system idle iowait irq softirq steal".split()
STEPS = "admission lane turn proposal replication apply answer".split()
# A sample of a profile belongs to the first of these that any of its frames matches.
WORK = {
    "collecting garbage": r"runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep)",
    "sending and receiving": r"crypto/tls\.|net\.\(\*conn\)|runtime\.netpoll",
    "flushing and merging": r"keelhaul/internal/storage/.*([fF]lush|[mM]erg)|pebble.*[cC]ompact",
    "writing the log": r"internal/storage/wal\.",
    "reading the store": r"internal/storage/(runs|disk)\..*(Get|get|Has|Iter)",
    "applying": r"internal/journal\.\(\*[mM]achine\)|internal/replication\..*[aA]ppl",
    "turns and mail": r"keelhaul/internal/(host|journal)",
    "Raft": r"internal/(replication|transport)|etcd",
    "the gateway": r"internal/gateway|net/http",
    "scheduling, and the rest": r"",
}


@dataclass
class Period:
    name: str
    start: int
    end: int


class Machine:
    def __init__(self, folder: Path) -> None:
        self.folder, self.name = folder, folder.name
        self.is_node = (folder / "floor.txt").exists()

    @cached_property
    def samples(self) -> dict[int, dict[str, float]]:
        text = zlib.decompressobj(wbits=31).decompress((self.folder / "samples.gz").read_bytes())  # it has no end
        samples: dict[int, dict[str, float]] = {}
        last: dict[str, float] = {}
        for line in text.split(b"\n")[:-1]:
            last = last | json.loads(line)
            samples[int(last["time"])] = last
        return samples

    def at(self, second: int, pattern: str) -> float:
        sample = self.samples[max(t for t in self.samples if t <= second)]
        return sum(value for name, value in sample.items() if re.fullmatch(pattern, name))

    def rise(self, period: Period, pattern: str) -> float:
        return self.at(period.end, pattern) - self.at(period.start, pattern)

    def rate(self, period: Period, pattern: str) -> float:
        return self.rise(period, pattern) / self.rise(period, "time")

    def share(self, period: Period, pattern: str) -> float:
        return 100 * self.rise(period, pattern) / self.rise(period, "|".join(TICKS))

    def mean_ms(self, period: Period, histogram: str, labels: str = ".*") -> float:
        count = self.rise(period, histogram + "_count" + labels)
        return 1e3 * self.rise(period, histogram + "_sum" + labels) / count if count else 0

    def result(self, name: str) -> Any:
        file = self.folder / f"{name}.json"
        return json.loads(file.read_text()) if file.exists() else None


def spread(values: Iterable[float]) -> str:
    """The value that half of the machines stay within, that 90% do, and the last one's."""
    ordered = sorted(values)
    picked = [ordered[math.ceil(len(ordered) * part) - 1] for part in (0.5, 0.9, 1)] if ordered else []
    return "; ".join(f"{value:,.0f}" if value >= 10 else f"{value:.1f}" for value in picked)


def row(*cells: str) -> None:
    print("| " + " | ".join(cells) + " |")


def head(*cells: str) -> None:
    print()
    row(*cells)
    row(*("---" for _ in cells))


def quantile_ms(nodes: list[Machine], period: Period, step: str, part: float) -> float:
    """The bound of the bucket that holds that part of the nodes' sends."""
    prefix = f'send_step_seconds_bucket{{step="{step}",le="'
    names = {name for name in nodes[0].samples[max(nodes[0].samples)] if name.startswith(prefix)}
    counts = sorted((float(name[len(prefix) : -2]), sum(n.rise(period, re.escape(name)) for n in nodes)) for name in names)
    return next(1e3 * bound for bound, count in counts if count >= part * counts[-1][1])


def profile(nodes: list[Machine], period: Period) -> dict[str, str]:
    files = [str(f) for n in nodes for f in n.folder.glob("*.prof") if period.start <= int(f.stem) <= period.end - 8]
    seconds = dict.fromkeys(WORK, 0.0)
    if files:
        traces = subprocess.check_output(["go", "tool", "pprof", "-traces", "-unit=ms", *files], text=True)
        for trace in re.split(r"-{10}.*\n", traces)[1:-1]:
            kind = next(kind for kind, frames in WORK.items() if re.search(frames, trace))
            seconds[kind] += sum(float(ms) for ms in re.findall(r"^ +([\d.]+)ms ", trace, re.MULTILINE))
    return {kind: f"{100 * part / sum(seconds.values()):.0f}" if files else "" for kind, part in seconds.items()}


class Run:
    def __init__(self, folder: Path, name: str, lost: int, back: int) -> None:
        machines = sorted((Machine(f) for f in folder.iterdir()), key=lambda m: (len(m.name), m.name))
        self.nodes = [m for m in machines if m.is_node]
        self.survivors, self.returners = self.nodes[: len(self.nodes) * 2 // 3], self.nodes[len(self.nodes) * 2 // 3 :]
        self.loads = [m for m in machines if not m.is_node]
        self.results = {m: m.result(name) for m in self.loads if m.result(name)}
        first = next(iter(self.results.values()))
        self.start = first["start_ms"] // 1000
        self.lost, self.back = self.start + lost, self.start + back
        end = self.start + first["workload"]["duration_ns"] // 10**9
        self.periods = [Period("All up", self.start, self.lost - 2), Period("A zone down", self.lost + 10, self.back - 2)]
        self.periods.append(Period("Back", self.back, end))

    def serving(self, period: Period) -> list[Machine]:
        return self.survivors if self.lost < period.start < self.back else self.nodes

    def seconds(self, load: Machine, start: int, end: int, figure: str) -> list[float]:
        return [s["latency"][figure] for s in self.results[load]["timeline"] if start <= self.start + s["second"] < end]

    def each_period(self, name: str, cell: Callable[[Period], str]) -> None:
        row(name, *map(cell, self.periods))

    def each_node(self, name: str, figure: Callable[[Machine, Period], float]) -> None:
        self.each_period(name, lambda p: spread(figure(n, p) for n in self.serving(p)))

    def requests(self) -> None:
        def served(p: Period) -> float:
            return sum(n.rate(p, r'http_sends_total.*"applied".*') for n in self.serving(p))

        def cost(p: Period, pattern: str) -> str:
            return f"{1e6 * sum(n.rate(p, pattern) for n in self.serving(p)) / served(p):.0f}"

        def latency(p: Period, figure: str, pick: Callable[[list[float]], float]) -> str:
            return spread(pick(self.seconds(load, p.start, p.end, figure) or [0]) for load in self.results)

        head("Half; 90%; the last machine", *(p.name for p in self.periods))
        self.each_period("Served, thousands a second", lambda p: f"{served(p) / 1e3:,.0f}")
        self.each_period("µs an event in the nodes", lambda p: cost(p, "node_(user|system)"))
        self.each_period("and in their machines", lambda p: cost(p, "user|nice|system|irq|softirq"))
        self.each_period("A load's median second: p50, ms", lambda p: latency(p, "p50_ms", statistics.median))
        self.each_period("and its p99", lambda p: latency(p, "p99_ms", statistics.median))
        self.each_period("Its worst second's p99", lambda p: latency(p, "p99_ms", max))
        self.each_period("Stolen from a load, %", lambda p: spread(m.share(p, "steal") for m in self.loads))
        self.each_period("Idle on a load, %", lambda p: spread(m.share(p, "idle") for m in self.loads))

    def machines(self) -> None:
        busy = "user|nice|system|irq|softirq"
        self.each_node("A node's cores, %: in the node", lambda n, p: n.share(p, "node_(user|system)"))
        self.each_node("outside it", lambda n, p: n.share(p, busy) - n.share(p, "node_(user|system)"))
        self.each_node("stolen", lambda n, p: n.share(p, "steal"))
        self.each_node("idle, with a thread on the disk", lambda n, p: n.share(p, "iowait"))
        self.each_node("idle", lambda n, p: n.share(p, "idle"))
        self.each_node("Time with a thread that waits for a core, %", lambda n, p: 100 * n.rate(p, "pressure_cpu"))
        self.each_node("Disk: written, MB/s", lambda n, p: n.rate(p, "disk_written") / 1e6)
        self.each_node("read, MB/s", lambda n, p: n.rate(p, "disk_read") / 1e6)
        self.each_node("Sent to peers, MB/s", lambda n, p: n.rate(p, "transport_sent_bytes_total.*") / 1e6)
        self.each_node("Shards hosted", lambda n, p: n.at((p.start + p.end) // 2, "host_shards"))
        self.each_node("Mean ms: of a batch", lambda n, p: n.mean_ms(p, "http_request_duration_seconds", ".*batch.*"))
        self.each_node("of a sync", lambda n, p: n.mean_ms(p, "disk_sync_duration_seconds"))
        self.each_node("of a wait for admission", lambda n, p: n.mean_ms(p, "admission_wait_seconds", '.*"(?!back).*'))
        self.each_period("Changes of host", lambda p: f"{sum(n.rise(p, 'host_fences_total') for n in self.nodes):.0f}")
        if self.nodes[0].at(self.back, "send_step_seconds_count.*"):
            for step in STEPS:
                self.each_period(f"Step {step}, ms: p50; p99 at most", lambda p: "; ".join(
                    f"{quantile_ms(self.serving(p), p, step, part):g}" for part in (0.5, 0.99)))
        profiles = {p.name: profile(self.serving(p), p) for p in self.periods}
        for kind in WORK:
            self.each_period(f"The nodes' CPU, %: {kind}", lambda p: profiles[p.name][kind])

    def caught_up(self, node: Machine) -> float:
        """Seconds from the return until the node first fetches under a megabyte in five, having fetched more."""
        fetched = "replication_(fetched|snapshot_received)_bytes_total"
        busy = [node.rise(Period("", t, t + 5), fetched) > 1e6 for t in range(self.back, max(node.samples))]
        return busy.index(False, busy.index(True)) if True in busy else 0

    def phases(self) -> None:
        def last(times: dict[Machine, float], period: Period) -> tuple[str, str]:
            who = max(times, key=times.__getitem__)
            return spread(times.values()), f"{who.name}: {who.share(period, 'steal'):.0f}% stolen, {who.share(period, 'idle'):.0f}% idle"

        head("Phase", "Half; 90%; the last", "The last")
        stored = {m: [float(t) for t in (m.folder / "preload.times").read_text().split()] for m in self.loads}
        began, ended = next(iter(stored.values()))
        row("A load stores its part, s", *last({m: t[1] - t[0] for m, t in stored.items()}, Period("", int(began) + 2, int(ended))))
        loss = {m: max(self.seconds(m, self.lost - 2, self.lost + 10, "max_ms") or [0]) for m in self.results}
        row("A load's longest wait at the loss, ms", *last(loss, Period("", self.lost, self.lost + 10)))
        row("A node catches up, s", *last({n: self.caught_up(n) for n in self.returners}, self.periods[2]))
        floors = [dict(re.findall(r"(\w+)=([\d.]+)", (n.folder / "floor.txt").read_text())) for n in self.nodes]
        for figure in ("p50_ms", "p99_ms"):
            row(f"A bare replicated sync, {figure}", spread(float(f[figure]) for f in floors if figure in f), "")

    def slowest(self) -> None:
        head("The slowest nodes", "A batch, ms", "Stolen, %", "Idle, %", "Shards", "Turns, thousands a second", "A sync, ms")
        for p in self.periods:
            batch = {n: n.mean_ms(p, "http_request_duration_seconds", ".*batch.*") for n in self.serving(p)}
            ordered = sorted(batch, key=batch.__getitem__, reverse=True)
            for label, n in [*((n.name, n) for n in ordered[:3]), ("the median", ordered[len(ordered) // 2])]:
                figures = (batch[n], n.share(p, "steal"), n.share(p, "idle"), n.at((p.start + p.end) // 2, "host_shards"),
                           n.rate(p, "host_turns_total.*") / 1e3, n.mean_ms(p, "disk_sync_duration_seconds"))
                row(f"{p.name}: {label}", *(f"{figure:,.0f}" for figure in figures))


def main() -> None:
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("folder", type=Path)
    flags.add_argument("name", help="the NAME of a hold")
    flags.add_argument("--lost", type=int, required=True, help="the second after the warm-up in which the last zone went")
    flags.add_argument("--back", type=int, required=True, help="and that in which it returned")
    args = flags.parse_args()
    run = Run(args.folder, args.name, args.lost, args.back)
    run.requests()
    run.machines()
    run.phases()
    run.slowest()


if __name__ == "__main__":
    main()
