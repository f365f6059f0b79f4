"""Records what a machine and its node do, a line of JSON a second, until it is stopped or the node ends."""

import argparse
import gzip
import hashlib
import json
import os
import ssl
import threading
import time
import urllib.request
from pathlib import Path

PROFILE_EVERY, PROFILE_FOR = 40, 8


def lines(path: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def machine() -> dict[str, float]:
    """The kernel's counters, in seconds and bytes."""
    names = "user nice system idle iowait irq softirq steal".split()
    seen = {name: int(ticks) / 100 for name, ticks in zip(names, lines("/proc/stat")[0][1:])}
    for file in Path("/proc/pressure").glob("*"):
        seen["pressure_" + file.name] = int(lines(file)[0][-1].removeprefix("total=")) / 1e6
    disks = [row for row in lines("/proc/diskstats") if Path("/sys/block", row[2], "device").exists()]
    seen["disk_read"] = sum(int(row[5]) for row in disks) * 512
    seen["disk_written"] = sum(int(row[9]) for row in disks) * 512
    seen["disk_busy"] = max((int(row[12]) for row in disks), default=0) / 1e3
    for row in lines("/proc/net/dev")[2:]:
        seen["sent_" + row[0]], seen["packets_" + row[0]] = int(row[9]), int(row[10])
    return seen


def process(pid: int) -> dict[str, float]:
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {"node_user": int(stat[11]) / 100, "node_system": int(stat[12]) / 100, "node_faults": int(stat[7])}


def speed() -> float:
    """The processor's seconds for a fixed piece of work, by which to compare machines."""
    began = time.thread_time()
    hashlib.blake2b(bytes(1 << 20)).digest()
    return round(time.thread_time() - began, 6)


def fetch(url: str, timeout: float) -> bytes:
    token = Path(os.environ["KEELHAUL_TOKEN_FILE"]).read_text().strip()
    trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=os.environ["KEELHAUL_CA"]))
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + token})
    with urllib.request.build_opener(urllib.request.ProxyHandler({}), trust).open(request, timeout=timeout) as answer:
        body: bytes = answer.read()
        return body


def metrics(node: str, buckets: bool) -> dict[str, float]:
    try:
        text = fetch(f"https://{node}:7700/metrics?steps=true", 2).decode()
    except OSError:
        return {}
    pairs = (line.removeprefix("keelhaul_").rpartition(" ") for line in text.splitlines() if line[0] != "#")
    return {name: float(value) for name, _, value in pairs if value != "+Inf" and (buckets or "_bucket" not in name)}


def profile(node: str, folder: Path) -> None:
    while True:
        time.sleep(PROFILE_EVERY - time.time() % PROFILE_EVERY)
        file = folder / f"{int(time.time())}.prof"
        try:
            file.write_bytes(fetch(f"https://{node}:6060/debug/pprof/profile?seconds={PROFILE_FOR}", 30))
        except OSError as error:
            print(file, error, flush=True)


def main() -> None:
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("folder", type=Path)
    flags.add_argument("--pid", type=int, help="the node's process")
    flags.add_argument("--node", help="and its address")
    args = flags.parse_args()
    if args.node:
        threading.Thread(target=profile, args=(args.node, args.folder), daemon=True).start()
    last: dict[str, float] = {}
    with gzip.open(args.folder / "samples.gz", "wt") as out:
        while not args.pid or Path(f"/proc/{args.pid}").exists():
            time.sleep(1 - time.time() % 1)
            now = time.time()
            seen = {"time": round(now, 3), **machine(), "speed": speed()}
            if args.node:
                seen |= process(args.pid) | metrics(args.node, buckets=int(now) % 5 == 0)
            # A line has only what has changed, and is flushed, since the file is read while it grows.
            print(json.dumps({name: value for name, value in seen.items() if last.get(name) != value}), file=out, flush=True)
            last |= seen


if __name__ == "__main__":
    main()
