#!/usr/bin/env python3
"""A bug parks the timers of 400 small accounts, and 500 of a large one whose turns take 300 ms. Then the fix is deployed.
With --control the large account's turns are quick."""
import json, os, signal, subprocess, sys, tempfile, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

CONTROL, SMALL, LARGE = "--control" in sys.argv, 400, 500


def fetch(c, path):
    for _ in range(100):
        status, body = c.get(1, path)
        if status == 200:
            return json.loads(body)
        time.sleep(0.2)
    raise AssertionError(f"{path}: {status} {body}")


def parked(c):
    after, items = "", []
    while True:
        page = fetch(c, f"/v1/parked?after={after}")
        items += page["messages"]
        if not (after := page.get("next")):
            return items


def run(c):
    assert c.send(1, "account/large", "invoice", "1", {"Count": LARGE, "TakesMs": 0 if CONTROL else 300}) == 200
    for k in range(SMALL):
        assert c.send(1, f"account/a{k}", "invoice", "1", {"Count": 1}) == 200
    assert c.until(lambda: len(parked(c)) == SMALL + LARGE, 40), "the timers were not parked"

    c.program = "release2"
    for n in NODES:
        c.stop(n, signal.SIGTERM)
        c.start(n)
        assert c.until(lambda: c.cli("status", "--check") == 0, 30), "the upgrade did not go on"
    began = time.time()
    waiting = lambda: [m for m in parked(c) if m["actor"] != "account/large"]
    if c.until(lambda: not waiting(), 45):
        return False, f"all {SMALL} small accounts had their timers {time.time() - began:.1f} s after the last node was upgraded"
    left, large = waiting(), fetch(c, "/v1/actors/account/large")["state"]["Reminded"]
    assert not any(fetch(c, f"/v1/actors/{m['actor']}")["state"]["Reminded"] for m in left)
    return True, f"45 s after the last node was upgraded, {len(left)} small accounts' timers are still parked, while the large account has had {large} of its {LARGE}"


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            static = dict(os.environ, CGO_ENABLED="0")
            builds = [["-o", f"{bin}/keelhaul", "./cmd/keelhaul"]] + [["-ldflags", f"-X main.release={r}", "-o", f"{bin}/release{r}", f"{HERE}/main.go"] for r in (1, 2)]
            if any(subprocess.call(["go", "build", *b], env=static) for b in builds):
                sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    try:
        with Cluster(bin, "release1", "--memory", "512MiB") as c:
            shows, seen = run(c)
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))


main()
