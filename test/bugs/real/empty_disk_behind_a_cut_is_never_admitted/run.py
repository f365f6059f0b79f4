#!/usr/bin/env python3
"""Three nodes. The link between n1, which leads the directory, and n3 is cut; the cluster works round that. n3 then returns with an empty disk.
--new adds a fourth node that is cut from n1 instead. --control cuts the link to n2, which does not lead the directory."""
import os, subprocess, sys, tempfile, time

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
    with Net(tmp, tmp, 3, "--memory 256MiB") as c:
        n, far = 4 if "--new" in sys.argv else 3, 2 if CONTROL else 1
        if n == 4:
            c.plug(4)
        c.drop(far, n), c.drop(n, far)
        time.sleep(3)
        assert until(lambda: all(c.send(k, f"shipment/k{i}/payment", {"cents": 1})[0] == 200 for k in c.nodes for i in range(20)), 20), "the cluster did not work round the cut"
        if n == 3:
            c.kill(3)
            subprocess.check_call(["rm", "-r", f"{tmp}/n3"])
        c.start(n)
        if took := until(lambda: c.ready(n), 60):
            return False, f"n{n} was ready after {took:.1f} s"
        seen = f"after 60 s n{n} says {c.request(n, 'GET', '/readyz')[1]['detail']!r}; shards: {c.request(2, 'GET', '/v1/cluster')[1]['shards']}"
        c.heal()
        return True, f"{seen}; it was ready {until(lambda: c.ready(n), 30) or 30:.1f} s after the heal"


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
