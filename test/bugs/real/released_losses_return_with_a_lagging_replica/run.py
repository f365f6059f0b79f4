#!/usr/bin/env python3
"""Three lost messages are made up for. One node then goes down, the losses are released, and a second recovery keeps that node's replica.
`keelhaul mail` lists the three again, although the receiver has them. With --control the node goes down after the release."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "backup_rig"))
from rig import *


def case(c):
    c.found(5, "init", "--shards", "20")
    c.settled("cell/r")
    behind, *lost = sorted(c.replicas("cell/r"))
    sender = next(f"cell/s{i}" for i in range(999) if len(c.replicas(f"cell/s{i}") & {behind, *lost}) == 1)
    charge = lambda id: c.send(sender, "op", id, {"to": "r", "mail": [{"count": "fees"}]})
    fees = lambda: c.state("cell/r").get("counts", {}).get("fees", 0)
    listed = lambda: sum(m["count"] for m in c.mail() and c.pages_of("/v1/mail", "mail") if m["kind"] == "lost")

    def lose():
        for n in lost:
            c.kill(n)
            c.wipe(n)
        c.start(behind)
        c.recover(behind)
        for n in lost:
            c.start(n)
        c.settled("cell/r")

    charge("0")
    assert until(lambda: fees() == 1)
    time.sleep(2)
    c.kill(behind)
    for id in "123":
        charge(id)
    assert until(lambda: fees() == 4)
    time.sleep(2)
    lose()
    assert (fees(), listed()) == (1, 3), (fees(), listed())
    for id in "123":  # step 4 of docs/recovery.md
        c.send("cell/r", "op", f"made-up/{id}", {"count": "fees"})
    time.sleep(2)

    behind, *lost = sorted(c.replicas("cell/r"))
    if not CONTROL:
        c.kill(behind)
    c.mail()
    c.must("mail", "release", "--yes")
    assert listed() == 0
    time.sleep(2)
    if CONTROL:
        c.kill(behind)
    lose()
    again = listed()
    return again > 0, f"at cluster version {c.get('/v1/cluster')['version']} the receiver has {fees()} of 4 fees, and `keelhaul mail` lists {again} as lost"


main(case, own=True, flags=["--repair-after", "1h"])
