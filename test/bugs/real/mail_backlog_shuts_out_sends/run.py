#!/usr/bin/env python3
"""3,000 shipments each charge one account, whose turns take 20 ms. Does a client's send, or a repeat, get through to it meanwhile?"""
import json, os, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
here = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(here, "..", ".."))
import cluster

CONTROL = "--control" in sys.argv  # the charges go to another account
if not os.environ.get("INSIDE"):
    with tempfile.TemporaryDirectory() as bin:
        for what in (["./cmd/keelhaul"], [here + "/main.go"]):
            if subprocess.run(["go", "build", "-o", bin + "/", *what], env=dict(os.environ, CGO_ENABLED="0")).returncode:
                sys.exit(2)
        sys.exit(subprocess.run(["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv], env=dict(os.environ, INSIDE=bin)).returncode)


def case(c):
    charged = "other" if CONTROL else "acme"
    charges = lambda: json.loads(c.get(1, f"/v1/actors/account/{charged}")[1])["state"]["Charges"]

    def by_go(id):
        return subprocess.run([c.bin + "/main", "send", "http://127.0.0.1:7701,http://127.0.0.1:7702", id], capture_output=True).returncode == 0

    def by_http(id):
        return c.until(lambda: c.send(1, "account/acme", "pay", id) == 200, 26)

    def timed(way, id):
        began = time.time()
        return way(id), round(time.time() - began, 1)

    assert by_go("before")
    for first in range(0, 3000, 500):
        sends = [{"type": "shipment", "key": f"s{i}", "message": "fee", "id": "1", "body": {"Account": charged}} for i in range(first, first + 500)]
        assert all(r["status"] == 200 for r in json.loads(c.request(1, "POST", "/v1/batch", {"sends": sends})[1])["results"])
    time.sleep(1)
    before = charges()
    with ThreadPoolExecutor() as pool:
        tries = {"a Go send": pool.submit(timed, by_go, "go"), "an HTTP send": pool.submit(timed, by_http, "http"), "a Go repeat of a saved id": pool.submit(timed, by_go, "before")}
    after = charges()
    assert after < 3000, "the backlog ended too soon"
    said = "; ".join(f"{what} {'was answered in' if f.result()[0] else 'had NO ANSWER in'} {f.result()[1]} s" for what, f in tries.items())
    broken = not all(f.result()[0] for f in tries.values())
    print("BUG:" if broken else "held:", f"{said}. Meanwhile {charged} applied {after - before} pieces of mail.")
    return int(broken)


try:
    with cluster.Cluster(os.environ["INSIDE"], "main") as c:
        code = case(c)
except Exception as e:
    print("could not set it up:", repr(e))
    code = 2
sys.exit(code)
