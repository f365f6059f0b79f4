#!/usr/bin/env python3
"""Two of five founders are killed during `init`. A sixth node joins before they are back, on their own folders.
n1's fsyncs are slowed only to hit that moment. With --control the sixth starts after them."""
import os, sys
sys.dont_write_bytecode = True
sys.path[:0] = [os.path.join(os.path.dirname(os.path.abspath(__file__)), "../operator_rig"), "test/bugs/real/operator_rig"]
from nodes import *


def case(c):
    c.slow_disks = True
    founders = [c.add() for _ in range(5)]
    first, killed = founders[0], founders[3:]
    for n in founders:
        n.start()
    assert until(lambda: len(first.view().get("nodes") or []) == 5, 20)
    first.delay = 1.5
    threading.Thread(target=lambda: first.ask("POST", "/v1/cluster/init", {"nodes": 5, "shards": 20}, ms=45000), daemon=True).start()
    time.sleep(0.8)
    for n in killed:
        n.stop()
    first.delay = 0
    assert until(lambda: first.view().get("initialized"), 15)
    sixth = c.add()
    for group in (killed, [sixth]) if CONTROL else ([sixth], killed):
        for n in group:
            n.start()
        time.sleep(8)
    well = until(lambda: all(n.ask("GET", "/readyz")[0] == 200 for n in c.nodes) and not first.view()["shards"]["unavailable"], 22)
    return not well, f"with all six nodes running, {first.view()['shards']['lost']} of 20 shards count as lost; n5 says {killed[1].ask('GET', '/readyz')[1]}"


main(__file__, case)
