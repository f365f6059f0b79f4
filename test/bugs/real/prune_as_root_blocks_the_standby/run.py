#!/usr/bin/env python3
"""The nodes run as a user of their own, as the unit has them, and archive to a folder. The daily `archive prune` runs as root. In the control it runs as that user."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from cloud import *

AS_USER = ["setpriv", "--reuid=65532", "--regid=65532", "--clear-groups"]


def case(w):
    place = f"{w.dir}/archive"
    for folder in w.dir, w.pages:
        os.chown(folder, 65532, 65532)
    for name in "app", "keelhaul":
        shutil.copy(f"{w.bin}/{name}", w.dir)
    with open(f"{w.dir}/node", "w") as f:
        f.write(f'#!/bin/sh\nexec {" ".join(AS_USER)} {w.dir}/app "$@"\n')
    os.chmod(f"{w.dir}/node", 0o755)
    program = os.path.relpath(f"{w.dir}/node", w.bin)
    a = w.region("a", program=program).init().archive(place, "--keep", "1m", "--base-every", "1m")
    b = w.region("b", program=program).stand_by(place, "--delay", "10s")
    a.send("cell/acme", "op", "1", {"note": "first"})
    time.sleep(55)
    assert until(lambda: subprocess.run([*AS_USER * CONTROL, f"{w.dir}/keelhaul", "archive", "prune", place], check=True, capture_output=True) and os.path.exists(f"{place}/pruned"), 30, 2)
    a.send("cell/acme", "op", "2", {"note": "second"})
    time.sleep(2)
    before = stamp()
    followed = bool(b.applied(25))
    a.kill_all()
    done = b.cli("promote", "--primary-is-down", "--at", before, "--wait", "20s")
    return not followed or bool(done.returncode), f"the delayed standby {'followed' if followed else 'stopped following'}; promote --at exited {done.returncode}: {done.said.splitlines()[-1]!r}"


main(case)
