#!/usr/bin/env python3
"""One node on a disk of 1 GiB, which has its ballast. Two actors store a state of 3 MB each, and the node is stopped with SIGTERM.
Something else then fills the disk to the last byte. With --control the same bytes are stored as 60 states of 100 kB."""
import os, sys

sys.dont_write_bytecode = True
sys.path[:0] = [os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks_rig"), "test/bugs/real/disks_rig"]
from rig import *

ACTORS, SIZE = (60, 100000) if CONTROL else (2, 3000000)


def case(c):
    n = c.add(disk="1g")
    c.found("--shards", 1)
    for k in range(ACTORS):
        assert n.ask("POST", f"/v1/actors/cell/k{k}/add", {"V": 1, "Fill": SIZE}, "1", 10000)[0] == 200
    n.stop(signal.SIGTERM)
    ballast = os.stat(n.data + "/ballast").st_blocks >> 1
    assert ballast > 4000, "it has no ballast"
    sh(f"cat /dev/zero > {n.disk}/junk 2>/dev/null || true")
    for _ in range(3):
        n.start()
        until(lambda: not n.up or n.ask("GET", "/v1/actors/cell/k0")[0] == 200, 20)
        if n.up:
            return False, "the node started on the full disk, and answers reads"
    return True, f"with {ballast} KiB of ballast, three starts ended with: {open(n.log).readlines()[-1].strip()}"


main(__file__, case)
