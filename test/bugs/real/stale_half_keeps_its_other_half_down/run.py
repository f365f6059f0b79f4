#!/usr/bin/env python3
"""A node dies as a fifth joins, and so misses a split. A minute later the lower half has been rebuilt elsewhere, and the larger upper half
not yet. Another node dies, and the first comes back, so two of the upper half's three replicas are up. Does it serve within 15 s?
With --control the first node dies after the split."""
import json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
import cluster
from cluster import Cluster

CONTROL = "--control" in sys.argv
BUILD = """go build -o $BIN/keelhaul ./cmd/keelhaul
go build -o $BIN/app $HERE/main.go"""


cluster.NODES = (1, 2, 3, 4)


def run(bin, *flags):
    with Cluster(bin, "app", *flags) as c:
        actors = [f"plan/p{n}" for n in range(1500)]
        before = {a: c.placement(a) for a in actors}
        cluster.NODES = (1, 2, 3, 4, 5)
        c.start(5)
        while not any(n["name"] == "n5" and n.get("id") and n["state"] == "alive" for n in json.loads(c.get(1, "/v1/cluster")[1])["nodes"]):
            pass
        if CONTROL:
            assert c.until(lambda: len(json.loads(c.get(1, "/v1/cluster/routes")[1])["shards"]) >= 24)
            time.sleep(0.5)
        c.process[4].send_signal(signal.SIGSTOP)
        time.sleep(8)
        c.stop(4)
        after = {a: c.placement(a) for a in actors}
        split = [a for a in actors if after[a]["shard"] != before[a]["shard"] and "n4" in after[a]["replicas"] and "n4" in before[a]["replicas"]]
        assert split, "no shard was split"
        upper = split[0]
        lower = next(a for a in actors if after[a]["shard"] == before[a]["shard"] == before[upper]["shard"])
        for a in [a for a in actors if after[a]["shard"] == after[upper]["shard"]][:30]:  # so that its copy takes a moment
            assert c.until(lambda: c.send(1, a, "fill", "1") == 200)
        end = time.time() + 90
        while "n4" in c.placement(lower)["replicas"]:
            assert time.time() < end, "the lower half was not rebuilt"
        second = max(int(n[1:]) for n in set(c.placement(lower)["replicas"]) & set(after[upper]["replicas"]))
        c.stop(second)
        c.start(4)
        began = time.time()
        assert c.ready([4])
        replicas = c.placement(upper)["replicas"]
        assert "n4" in replicas and f"n{second}" in replicas and len(replicas) == 3, f"the upper half was rebuilt too: {replicas}"
        served = c.until(lambda: c.send(1, upper, "add", "2", ms=1000) == 200, 100)
        waited = time.time() - began
        return waited > 15, f"with two of its replicas {replicas} up, the shard {'served after' if served else 'did not serve in'} {waited:.0f} s"


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            if subprocess.call(["bash", "-ec", BUILD], env=dict(os.environ, CGO_ENABLED="0", BIN=bin, HERE=HERE)):
                sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        with tempfile.TemporaryDirectory(dir="/dev/shm") as pages:
            shows, seen = run(bin, "--memory", "512MiB", "--run-dir", pages)
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))


main()
