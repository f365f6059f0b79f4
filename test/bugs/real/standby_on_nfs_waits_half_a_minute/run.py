#!/usr/bin/env python3
"""The archive is in a folder whose clients remember a missing name for 30 s, as NFS does by default. The control's remember nothing."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from cloud import *


def case(w):
    _, mount = mount_share(w, "-remember=" + ("0s" if CONTROL else "30s"))
    place = f"{mount}/archive"
    a = w.region("a").init().archive(place)
    began = time.time()
    b = w.region("b").stand_by(place)
    founded = time.time() - began
    began = time.time()
    a.send("cell/acme", "op", "1", {"note": "first"})
    assert b.applied(), "the standby does not follow"
    lag = time.time() - began
    a.kill_all()
    began = time.time()
    done = b.cli("promote", "--primary-is-down", "--wait", "90s")
    took = time.time() - began
    assert done.returncode == 0 and b.state("cell/acme")["counts"]["notes"] == 1, done.said
    return took > 15, f"the founding took {founded:.0f} s, a send reached the standby after {lag:.0f} s, and the promotion took {took:.0f} s"


with_share(case)
