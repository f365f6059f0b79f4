#!/usr/bin/env python3
"""One node of three is down for 75 s, while four actors with states of 1 MB count views. The load ends. The node comes back, and is ready.
Three seconds later the actors' host is killed. With --control the states are small, and the turns are no fewer."""
import json, os, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

CONTROL, OUTAGE = "--control" in sys.argv, int(os.environ.get("OUTAGE", 75))


def still(gaps=[0]):
    """Notes for how long this machine has ever stood still, which would spoil the figures."""
    def watch():
        while True:
            before = time.time()
            time.sleep(0.1)
            gaps[0] = max(gaps[0], time.time() - before)
    threading.Thread(target=watch, daemon=True).start()
    return gaps


def run(c):
    home = c.placement("document/small")
    large = [a for a in (f"document/d{k}" for k in range(200)) if c.placement(a)["shard"] == home["shard"]][:4]
    host = int(home["host"][1:])
    away, other = (n for n in NODES if n != host)
    for actor in large:
        assert c.until(lambda: c.send(host, actor, "fill", "fill", {"Bytes": 100 if CONTROL else 750_000}) == 200)
    c.stop(away)
    end, turns = time.time() + OUTAGE, []

    def load(actor):
        while time.time() < end:
            turns.append(c.send(host, actor, "view", str(time.time())) == 200)
            time.sleep(0.01 * CONTROL)

    threads = [threading.Thread(target=load, args=(a,)) for a in large]
    [t.start() for t in threads]
    [t.join() for t in threads]
    host = int(json.loads(c.get(other, "/v1/actors/document/small/placement")[1])["host"][1:])
    other = next(n for n in NODES if n not in (host, away))
    c.start(away)
    assert c.ready(), "the node did not come back"
    time.sleep(3)
    gaps, check = still(), subprocess.run([f"{c.bin}/keelhaul", "--url", f"http://127.0.0.1:{7700 + other}", "status", "--check"], capture_output=True).returncode
    assert c.send(other, "document/small", "view", "before") == 200
    c.stop(host)
    killed = time.time()
    served = c.until(lambda: c.send(other, "document/small", "view", "after", ms=1000) == 200, 80)
    waited = time.time() - killed
    assert gaps[0] < 3, "the machine has stood still"
    return waited > 15, (f"a node had missed {sum(turns)} turns, in a shard with {'under 1' if CONTROL else 4} MB of state. When the host was then killed, with two nodes of three "
                         f"ready and no load, a small actor of that shard waited {'' if served else 'over '}{waited:.1f} s (`status --check` had exited {check})")


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            static = dict(os.environ, CGO_ENABLED="0")
            if any(subprocess.call(["go", "build", "-o", f"{bin}/{name}", source], env=static) for name, source in (("keelhaul", "./cmd/keelhaul"), ("app", f"{HERE}/main.go"))):
                sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    tempfile.tempdir = f"{bin}/data"  # in memory, which is kinder than any disk, and spares this one many gigabytes of writes
    os.mkdir(tempfile.tempdir)
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", tempfile.tempdir])
    try:
        with Cluster(bin, "app", "--memory", "1GiB") as c:
            shows, seen = run(c)
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))


main()
