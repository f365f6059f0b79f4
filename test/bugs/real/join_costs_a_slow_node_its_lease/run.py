#!/usr/bin/env python3
"""One node of three has syncs of 4 s, and serves clients from the others' shards. A fourth node joins.

--control has no join."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../core_rig"))
from core import *


def case(c):
    c.slow_disks = True
    _, _, n3 = c.add(), c.add(), c.add()
    c.found()
    refused = []

    def client():
        for i in range(1 << 30):
            if n3.ask("POST", f"/v1/actors/cell/k{i % 20}/note", {}, f"id{i}")[1].get("code") == "minority":
                refused.append(time.time())
            time.sleep(0.1)
    threading.Thread(target=client, daemon=True).start()
    time.sleep(3)
    n3.delay = 4
    time.sleep(12)
    if not CONTROL:
        c.add().start()
    time.sleep(25)
    return bool(refused), f"a node that reaches all others said \"minority\" to {len(refused)} sends, over {refused[-1] - refused[0] if refused else 0:.1f} s"


main(__file__, case)
