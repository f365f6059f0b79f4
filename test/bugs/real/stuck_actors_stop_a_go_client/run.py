#!/usr/bin/env python3
"""After a rollback many actors answer 503. A Go client with default settings sends each of them one message, and allows each 5 s. Do its
messages to sound actors get through? With --control there is no rollback."""
import json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
import cluster
from cluster import Cluster

CONTROL = "--control" in sys.argv
BUILD = """go build -o $BIN/keelhaul ./cmd/keelhaul
go build -o $BIN/app $HERE/main.go
go build -o $BIN/sender $HERE/sender.go"""


STUCK, BYTES = 2500, 100_000


def run(bin, *flags):
    os.environ["RELEASE_2"] = "1"
    with Cluster(bin, "app", *flags) as c:
        for first in range(0, STUCK, 500):
            sends = [dict(type="doc", key=f"d{k}", message="put", id="0", body={}) for k in range(first, min(first + 500, STUCK))]
            assert c.until(lambda: all(r["status"] == 200 for r in json.loads(c.request(1, "POST", "/v1/batch", {"sends": sends})[1])["results"]))
        os.environ["RELEASE_2"] = "1" * CONTROL
        for n in cluster.NODES:
            c.stop(n, signal.SIGTERM)
            c.start(n)
            assert c.ready()
        assert c.until(lambda: c.send(1, "doc/d0", "put", "1", ms=2000) == (200 if CONTROL else 503))
        r = json.loads(subprocess.check_output([f"{bin}/sender", str(STUCK), str(BYTES)], timeout=200))
        assert r["Apart"] < 5, r
        return r["Shared"] > 15, f"messages to sound actors took up to {r['Shared']:.1f} s by that client ({r['Failed']} failed: {r['Error']}), and {r['Apart']:.1f} s by another"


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
