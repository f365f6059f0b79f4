#!/usr/bin/env python3
"""Five nodes under a light load. A firewall drops the TCP that n1 and n2 open to any node, and lets in that of the others. So each of the other
three still has a connection to both. Do all shards serve n3? --control leaves n2 able to call all but n1."""
import os, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from net import Net, until

CONTROL = "--control" in sys.argv
if not (tmp := os.environ.get("FIND_TMP")):
    with tempfile.TemporaryDirectory() as tmp:
        env = dict(os.environ, CGO_ENABLED="0", FIND_TMP=tmp)
        for name, source in (("keelhaul", "./cmd/keelhaul"), ("app", "./examples/parcelwise")):
            if subprocess.call(["go", "build", "-o", f"{tmp}/{name}", source], env=env):
                sys.exit(2)
        sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=env))


def play():
    with Net(tmp, tmp, 5, "--memory 256MiB", "--shards 8") as c:
        actors = {(p := c.placement(3, f"shipment/k{i}"))["shard"]: (f"shipment/k{i}", p["replicas"]) for i in range(100)}
        served, over = {}, threading.Event()

        def load(shard, actor):
            while not over.wait(0.05):
                if c.send(3, f"{actor}/payment", {"cents": 1}, ms=1000)[0] == 200:
                    served[shard] = time.time()

        for shard, (actor, _) in actors.items():
            threading.Thread(target=load, args=(shard, actor), daemon=True).start()
        assert until(lambda: len(served) == len(actors), 10), "not all shards served"
        for a in (1, 2):
            for b in c.nodes:
                if a != b and not (CONTROL and a == 2 and b != 1):
                    c.drop(a, b, "tcp dport 7400-7403")
        time.sleep(30)
        stuck = lambda: {s: actors[s][1] for s in actors if time.time() - served[s] > 15}
        found = stuck()
        c.heal()
        after = until(lambda: not stuck(), 15) or 15
        over.set()
        return bool(found), f"30 s into the fault, these shards had served nothing for over 15 s: {found}; none {after:.1f} s after the heal"


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
