#!/usr/bin/env python3
"""A node is down when the standby is founded (in the control, a moment later). The region loses its other nodes and its archive, and is recovered from that one. Then the standby awaits it."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "standby_rig"))
from rig import *
import re


def case(w):
    os.mkdir(f"{w.dir}/share"), os.symlink(f"{w.dir}/share", f"{w.dir}/mount")
    a = w.region("a").init().archive(f"{w.dir}/mount/archive")
    time.sleep(2)
    if not CONTROL:
        a.kill(3)
    b = w.region("b").stand_by(f"{w.dir}/share/archive")
    if CONTROL:
        time.sleep(2), a.kill(3)
    assert b.applied()
    a.kill_all(), os.remove(f"{w.dir}/mount")
    a.start(3)
    time.sleep(12), a.must("vouch"), time.sleep(5)
    a.must("recover", "--confirm", re.search(r"type (\w+):", a.cli("recover").said)[1])
    done = subprocess.run(b.command("promote", "--await-primary"), env=b.env, capture_output=True, text=True, timeout=260)
    assert done.returncode == 0, done.stderr
    time.sleep(5)
    send = lambda r, id: r.request("POST", "/v1/actors/cell/acme/op", {"note": id}, {"Idempotency-Key": id}, timeout=8)
    if (answer := send(a, "to-old"))[0] != 200:
        return False, f"the old primary does not serve: {a.request('GET', '/readyz')[1]}"
    return True, f"after promote --await-primary both serve: {answer[1]} against {send(b, 'to-new')[1]}"


main(case)
