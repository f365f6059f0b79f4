#!/usr/bin/env python3
"""Three nodes, and 50 MB of state that each turn replaces a part of. n3 is stopped while 7,500 turns are taken, and the load then falls to 100 small sends a second.
n3 is started again, behind a link of 250 Mbit/s. When it is ready, n1 is killed. With --control n3 misses over twice as many turns, so that the logs are dropped and it gets copies."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks_rig"))
from rig import *

LINK, TURNS = os.environ.get("LINK", "250mbit"), 17000 if CONTROL else 7500


def case(c):
    c.flags = ["--memory", "1GiB"]
    n1, n2, n3 = c.add(disk="3g"), c.add(disk="3g"), c.add(disk="3g")
    c.found()
    small = Load(c, 100, actors=500, readers=1)
    time.sleep(2)
    n3.stop(signal.SIGTERM)
    busy = Load(c, 500, actors=512, fill=100000, prefix="b", open=64, readers=0)
    assert until(lambda: busy.total >= TURNS - 500, 80), "the load was too slow"
    assert busy.finish()
    if LINK:
        narrow(n3, LINK)
    n3.start()
    assert until(lambda: n3.ask("GET", "/readyz")[0] == 200, 20, 0.05)
    n1.stop()
    killed = time.time()
    time.sleep(3)
    until(lambda: small.lines[-1]["oldest"] < 1 and small.lines[-1]["acked"], 70)
    time.sleep(2)
    wait = small.worst(killed)
    return wait > 15, (f"n3 had missed {busy.total} turns. After n1's kill, small sends waited up to {wait:.1f} s. n3 fetched {metric(n3, 'keelhaul_replication_fetched_bytes_total') / 1e6:.0f} MB of log, "
                       f"and {metric(n3, 'keelhaul_replication_snapshot_received_bytes_total') / 1e6:.0f} MB of copies")


main(__file__, case)
