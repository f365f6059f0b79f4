#!/usr/bin/env python3
"""A standby is given up as the manual says, and the archive is started again in its place (in the control, in a new one). Does the cluster still outlive an outage of the archive?"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "standby_rig"))
from rig import *


def case(w):
    os.mkdir(f"{w.dir}/share"), os.symlink(f"{w.dir}/share", f"{w.dir}/mount")
    place = f"{w.dir}/mount/archive"
    a = w.region("a").init().archive(place)
    b = w.region("b").stand_by(f"{w.dir}/share/archive")
    b.kill_all()
    for n in b.nodes:
        b.wipe(n)
    a.must("archive", "stop", "--no-standby")
    said = a.must("archive", "start", place + "2" * CONTROL, "--wait", "60s")
    time.sleep(8)
    os.remove(f"{w.dir}/mount")
    began, last_ack, i = time.time(), time.time(), 0
    while time.time() - began < 205 and time.time() - last_ack < 20:
        i += 1
        if a.request("POST", "/v1/actors/cell/acme/op", {"count": "fees"}, {"Idempotency-Key": f"f{i}"}, timeout=5)[0] == 200:
            last_ack = time.time()
        time.sleep(1)
    if time.time() - last_ack < 15:
        return False, "it serves after 205 s without its archive"
    return True, f"a cluster with no standby took its last send {last_ack - began:.0f} s into the outage: {a.request('GET', '/readyz')[1]}; archive start had said {said!r}"


main(case)
