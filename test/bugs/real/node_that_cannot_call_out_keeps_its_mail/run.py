#!/usr/bin/env python3
"""Three nodes. One of them can no longer call out: its packets to the others' cluster port are dropped, as by a wrong egress rule.
The others can still call it, and gossip passes. One of its actors then mails an actor on another node.
--control cuts the other way, so that nobody can call it."""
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
    with Net(tmp, tmp, 3) as c:
        # Any node but the one with the lowest id will do.
        nodes = sorted(c.request(1, "GET", "/v1/cluster")[1]["nodes"], key=lambda n: n["id"])
        other, third, mute = (int(n["name"][1:]) for n in nodes)
        if "--middle" in sys.argv:
            third, mute = mute, third
        [sender], [receiver] = c.hosted("sender", mute, 1), c.hosted("receiver", other, 1)
        for n in other, third:
            c.drop(*((n, mute) if CONTROL else (mute, n)), "tcp dport 7400-7403")
        time.sleep(3)
        assert until(lambda: c.send(other, f"sender/{sender}/post", {"To": receiver, "Letters": 1, "Bytes": 1}, "p")[0] == 200, 20), "the sender took no turn"
        arrived = lambda: (c.state(other, f"receiver/{receiver}") or {}).get("Count") == 1
        took = until(arrived, 60)
        if took:
            return took > 15, f"the letter was applied after {took:.1f} s"
        host = c.send(other, f"sender/{sender}/post", {"To": receiver})[0], c.request(other, "GET", f"/v1/actors/sender/{sender}/history")[1]["turns"][-1]["node"]
        seen = (f"the letter was not applied in 60 s; n{mute} cannot call out, and a new turn of the sender gave {host}; its /readyz is {c.request(mute, 'GET', '/readyz')[0]}; "
                f"a send by it to the receiver got {c.send(mute, f'receiver/{receiver}/bill', {})[0]}; shards: {c.request(other, 'GET', '/v1/cluster')[1]['shards']}; "
                f"doctor says {[l for l in c.cli(other, 'doctor').stdout.splitlines() if l[:4] in ('CRIT', 'WARN')]}")
        c.heal()
        return True, seen + f"; with the rule gone, the letter came after {until(arrived, 20) or 20:.1f} s"


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
