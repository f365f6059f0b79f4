#!/usr/bin/env python3
"""A standby loses its way to the archive while the primary takes turns of 6 MB, one at a time. Does it catch up within its --memory?"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "standby_rig"))
from rig import *

MEMORY = 256


def case(w):
    os.mkdir(f"{w.dir}/share")
    os.symlink(f"{w.dir}/share", f"{w.dir}/mount")  # the standby's way to the shared folder
    a = w.region("a", program="large", memory=f"{MEMORY}MiB").init("--shards", "128").archive(f"{w.dir}/share/archive")
    b = w.region("b", program="large", memory=f"{MEMORY}MiB").stand_by(f"{w.dir}/mount/archive")
    if not CONTROL:
        os.remove(f"{w.dir}/mount")
    for i in range(160):
        a.send(f"document/k{i}", "rewrite", "1", {"Bytes": 6_000_000})
    if not CONTROL:
        os.symlink(f"{w.dir}/share", f"{w.dir}/mount")
    assert b.applied(90), "the standby did not catch up"
    peak, primary = max(b.peak(n) for n in b.nodes), max(a.peak(n) for n in a.nodes)
    return peak > 1.1 * MEMORY, f"with --memory {MEMORY}MiB a node of the standby took {peak} MiB, and of the primary {primary}"


main(case, {"large": ("large.go", "")})
