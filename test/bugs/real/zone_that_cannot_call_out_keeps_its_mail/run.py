#!/usr/bin/env python3
"""Five nodes in three zones, five replicas. A firewall drops the connections that zone a (n1 and n2) opens to other zones, and lets in those of others.
A shipment on n1 then charges an account on n3. --control keeps n1 and n2 from calling each other too, which is a worse fault.
--plain has no zones, and three replicas."""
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


class Zones(Net):
    def start(self, n, flags=""):
        super().start(n, "" if "--plain" in sys.argv else "--zone " + "aabbc"[n - 1])


def play():
    with Zones(tmp, tmp, 5, "--memory 256MiB", "" if "--plain" in sys.argv else "--replicas 5") as c:
        (ship,), (account,) = c.hosted("shipment", 1, 1), c.hosted("account", 3, 1)
        for a in (1, 2):
            for b in c.nodes:
                if b > 2 or CONTROL and a != b:
                    c.drop(a, b, "tcp dport 7400-7403")
        time.sleep(3)
        assert until(lambda: c.send(4, f"shipment/{ship}/customs_fee", {"account": account, "cents": 1}, "fee")[0] == 200, 20), "the fee was not taken"
        charged = lambda: (c.state(4, f"account/{account}") or {}).get("charges") == 1
        if took := until(charged, 60):
            return took > 15, f"the account was charged after {took:.1f} s"
        seen = (f"the fee was acknowledged, and 60 s later the account is not charged; the hosts are {[c.placement(4, a)['host'] for a in (f'shipment/{ship}', f'account/{account}')]}; "
                f"n1 is ready: {c.ready(1)}; shards: {c.request(4, 'GET', '/v1/cluster')[1]['shards']}; "
                f"doctor says {[l for l in c.cli(4, 'doctor').stdout.splitlines() if l[:4] in ('CRIT', 'WARN')]}")
        c.heal()
        return True, f"{seen}; it was charged {until(charged, 30) or 30:.1f} s after the heal"


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
