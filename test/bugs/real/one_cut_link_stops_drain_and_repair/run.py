#!/usr/bin/env python3
"""Six nodes, all up. The link between n1 and one other node drops all packets; the cluster works round that. Then a third node is drained.
--kill has eight nodes, kills that node instead, and waits for its replicas to be rebuilt. --control cuts no link."""
import collections, os, subprocess, sys, tempfile, threading, time

HERE, CONTROL = os.path.dirname(os.path.abspath(__file__)), "--control" in sys.argv
if not (tmp := os.environ.get("FIND_TMP")):
    with tempfile.TemporaryDirectory() as tmp:
        env = dict(os.environ, CGO_ENABLED="0", FIND_TMP=tmp, PYTHONDONTWRITEBYTECODE="1")
        if any(subprocess.call(["go", "build", "-o", f"{tmp}/{name}", source], env=env) for name, source in (("keelhaul", "./cmd/keelhaul"), ("app", f"{HERE}/main.go"))):
            sys.exit(2)
        sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=env))

sys.path.insert(0, "test/bugs")
from net import Net, until


def play():
    kill = "--kill" in sys.argv
    with Net(tmp, tmp, 8 if kill else 6, "--memory 256MiB --repair-after 5s") as c:
        actors = {(p := c.placement(1, f"receiver/k{i}"))["shard"]: (f"receiver/k{i}", p["replicas"]) for i in range(400)}
        sets = [replicas for _, replicas in actors.values()]
        # n1 leads the directory. The far node hosts a shard of the one that goes. If that is killed, every shard must keep a connected majority.
        choices = [(far, gone) for far in c.nodes[1:] for gone in c.nodes[:0:-1] if far != gone and any(r[0] == f"n{far}" and f"n{gone}" in r for r in sets)]
        shared = lambda far, gone: sum(set(r) == {"n1", f"n{far}", f"n{gone}"} for r in sets)
        far, gone = min(choices, key=lambda choice: shared(*choice))
        assert not (kill and shared(far, gone)), "each choice would leave a shard without a majority"
        other = next(n for n in range(2, 7) if n not in (far, gone))
        serves = lambda: all(c.send(other, f"{actor}/letter", {})[0] == 200 for actor, _ in actors.values())
        if not CONTROL:
            c.drop(1, far), c.drop(far, 1)
        time.sleep(3)
        assert until(serves, 20), "the cluster did not work round the cut link"

        if kill:
            c.kill(gone)
        elif (answer := c.request(other, "POST", "/v1/cluster/nodes", {"name": f"n{gone}", "action": "drain"}))[0] != 200:
            return False, f"the drain was refused: {answer}"
        status = lambda: c.request(other, "GET", "/v1/cluster")[1]
        left = lambda: next(n["replicas"] for n in status()["nodes"] if n["name"] == f"n{gone}")
        took = until(lambda: left() == 0, 75, 1)
        seen = f"n{gone} {'was killed' if kill else 'is drained'}, and keeps {left()} replicas after {took or 75:.0f} s; shards: {status()['shards']}"
        if not took:
            seen += f"; every shard takes sends: {serves()}; doctor says {[l for l in c.cli(other, 'doctor').stdout.splitlines() if l[:4] in ('CRIT', 'WARN')]}"
            if not kill:
                seen += f"; `node remove` says {c.cli(other, f'node remove n{gone}').stderr.strip()!r}"
            c.heal()
            seen += f"; once the link n1-n{far} was mended, none were left after {until(lambda: left() == 0, 30) or 30:.1f} s"
        return not took, seen


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
