#!/usr/bin/env python3
"""Erases some of many shipments on three real nodes, and times how long their bytes stay in the files.

    make build && bench/erasure/run.py [SHIPMENTS [ERASED [BIN]]]

A node purges hourly, and a minute after its start. So the nodes are restarted to save the hour.
"""

import hashlib
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.request import urlopen

SHIPMENTS, ERASED, BIN = (sys.argv[1:] + ["300000", "30000", "bin"][len(sys.argv) - 1 :])[:3]
URL, MARK = "http://127.0.0.1:7700", "Zq7xVw93KpLm"
EVERY = int(SHIPMENTS) // int(ERASED)


def start(data: str) -> list["subprocess.Popen[bytes]"]:
    join = ",".join(f"127.0.0.1:{7100 + 10 * i}" for i in range(3))
    return [
        subprocess.Popen(
            f"{BIN}/parcelwise serve --insecure --name n{i} --machine m{i} --data {data}/n{i} --join {join}"
            f" --listen 127.0.0.1:{7100 + 10 * i} --http 127.0.0.1:{7700 + i}".split(),
            stderr=subprocess.DEVNULL,
        )
        for i in range(3)
    ]


def stop(nodes: list["subprocess.Popen[bytes]"]) -> None:
    for node in nodes:
        node.kill()
        node.wait()


def send_all(sends: list[dict[str, Any]]) -> None:
    def batch(left: list[dict[str, Any]]) -> None:
        while left:
            try:
                results = json.load(urlopen(URL + "/v1/batch", json.dumps({"sends": left}).encode()))["results"]
                left = [send for send, result in zip(left, results) if result["status"] != 200]
            except OSError:
                time.sleep(0.2)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(batch, (sends[i : i + 1000] for i in range(0, len(sends), 1000))))


def files_with_mark(data: str) -> int:
    return len(subprocess.run(["grep", "-rlsF", MARK, data], capture_output=True).stdout.splitlines())


def used(nodes: list["subprocess.Popen[bytes]"]) -> str:
    ticks = sum(int(field) for node in nodes for field in open(f"/proc/{node.pid}/stat").read().split()[13:15])
    written = sum(int(open(f"/proc/{node.pid}/io").read().split()[3]) for node in nodes)
    return f"{ticks / 100:.0f} s of CPU and {written >> 20} MiB written since the nodes started"


def event(i: int) -> dict[str, Any]:
    note = (MARK if i % EVERY == 0 else "") + hashlib.sha512(b"%d" % i).hexdigest()
    return {"type": "shipment", "key": f"s{i}", "message": "payment", "id": "1", "body": {"cents": 1, "note": note}}


with tempfile.TemporaryDirectory() as data:
    nodes = start(data)
    try:
        time.sleep(2)
        subprocess.run(f"{BIN}/keelhaul --url {URL} init --nodes 3".split(), check=True, stdout=subprocess.DEVNULL)
        send_all([event(i) for i in range(int(SHIPMENTS))])
        assert files_with_mark(data) >= 3, "the search finds nothing even before the erasures"
        print("loaded:", used(nodes), flush=True)
        began = time.monotonic()
        send_all([{**event(i), "message": "$erase", "id": "2", "body": {}} for i in range(0, int(SHIPMENTS), EVERY)])
        print(f"{ERASED} erasures acknowledged in {time.monotonic() - began:.1f} s", flush=True)
        for seconds in range(10, 31, 10):
            time.sleep(10)
            print(f"{seconds} s later:", used(nodes), flush=True)
        stop(nodes)
        nodes = start(data)
        time.sleep(55)
        began = time.monotonic() + 5
        print(f"{files_with_mark(data)} files have erased bytes before the purge:", used(nodes), flush=True)
        while (left := files_with_mark(data)) and time.monotonic() < began + 120:
            time.sleep(1)
        print(f"{left} files have erased bytes {time.monotonic() - began:.0f} s into the purge:", used(nodes))
    finally:
        stop(nodes)
