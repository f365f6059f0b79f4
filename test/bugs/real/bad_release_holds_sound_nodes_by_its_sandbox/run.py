#!/usr/bin/env python3
"""A bad release writes a global map with no lock. A supervisor restarts what dies. Nodes that run the sound release are probed.
--control sends the bad release one charge at a time in the first case, and restarts each mended node once more in the second."""
import signal, sys, threading, time

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from releases import CONTROL, NODES, Releases, main


def load(c, accounts):
    def run():
        while not c.closed:
            sends = [dict(type="account", key=a.split("/")[1], message="charge", id=str(time.time()), body={"Cents": 1}) for a in accounts]
            c.request(3, "POST", "/v1/batch", {"sends": sends}, {"Keelhaul-Timeout-Ms": "3000"}, 8)
            time.sleep(0.1)
    threading.Thread(target=run, daemon=True).start()


def probe(c, account, seconds):
    """Supervises, and returns the status and the duration of each charge."""
    end, answers = time.time() + seconds, []
    while time.time() < end:
        for n in set(NODES) - set(c.up()):
            c.deaths += 1
            c.start(n)
        began = time.time()
        answers.append((c.send(2, account, "charge", str(began), {"Cents": 1}, 3000), time.time() - began))
        time.sleep(0.2)
    return answers


def canary(bin):
    with Releases(bin, "sound") as c:
        c.upgrade("bad", [1])
        busy, other = c.hosted([1], "account", 1 if CONTROL else 4), c.hosted([2], "account", 1)[0]
        load(c, busy)
        probe(c, other, 12)
        answers = [status for status, _ in probe(c, other, 20)]
        assert c.host(other) == 2
        return 200 not in answers, f"n1 died {c.deaths} times; then for 20 s n2, which never ran that release, answered {answers.count(503)} of {len(answers)} charges with 503"


def rolling_fix(bin):
    with Releases(bin, "bad") as c:
        busy = [a for n in NODES for a in c.hosted([n], "account", 4)]
        other = c.hosted([1], "account", 1, "other")[0]
        load(c, busy)
        probe(c, other, 15)
        for release in ["sound"] * (2 if CONTROL else 1):
            for n in NODES:
                c.stop(n, signal.SIGTERM)
                c.release[n] = release
                c.start(n)
                probe(c, other, 4)
        c.healthy()
        probe(c, other, 12)
        times = sorted(seconds for _, seconds in probe(c, other, 8))
        median = times[len(times) // 2]
        return median > 0.9, f"20 s after every node was stopped in good order and given the fix, a charge on n{c.host(other)} takes {median:.3f} s"


main(__file__, {name: ["main.go", f"{name}.go"] for name in ("sound", "bad")}, canary, rolling_fix)
