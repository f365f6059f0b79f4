#!/usr/bin/env python3
"""This release's command redoes an erasure while the actor's host still runs 0c2b6e74. In the control the nodes have been upgraded."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "shop_rig"))
from rig import *

RELEASES.update(rel=("0c2b6e74", "", ""), relbad=("0c2b6e74", "", "bad"))


def redo():
    with Shop() as c:
        c.begin("relbad")
        keys = [f"a{i}" for i in range(30)]
        for key in keys:
            assert c.op(key, "forget-me", odd=True, do="erase")[0] == 422
            c.ok(key, "fee", cents=900)
        build = c.j("history", "acct/a0", "--last", "1")["turns"][0]["build"]
        c.term()
        c.start("good", 1), c.start("good" if CONTROL else "rel", 2, 3), c.ready()
        c.whole(command())
        code, said = c.k("redo", "acct", "--build", build, "--yes", n=1)
        lost = [key for key in keys if not (c.get(f"/v1/actors/acct/{key}")[1].get("state") or {}).get("cents")]
        return bool(lost), f"without --anyway, redo through the upgraded node has erased the later fee of {len(lost)} of 30 accounts, and exits {code}"


main(__file__, ["relbad", "rel", "good"], redo)
