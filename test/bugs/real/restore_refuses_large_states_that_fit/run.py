#!/usr/bin/env python3
"""79a1140c stores 27 states of 7 MB on disks of 256 MiB, and takes them all. Its backup is restored onto the same disks.

--control stores 20. --old restores with 79a1140c."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../slow_calls_rig"))
from turns import *


def case(c):
    for _ in range(3):
        c.add(disk="256m")
    for n in c.nodes:
        start_old(n)
    c.found("--shards", 2)
    for k in range(20 if CONTROL else 27):
        send(c, f"k{k}", {"Fill": 7_000_000})
        time.sleep(1)
    assert c.nodes[0].cli("backup", c.dir + "/backup")[0] == 0
    for n in c.nodes:
        n.stop()
    for n in c.nodes:
        n.wipe(), n.reboot(), n.start()
    time.sleep(2)
    code, out = c.nodes[0].cli("restore", c.dir + "/backup", "--nodes", 3, timeout=150)
    free = [shutil.disk_usage(n.disk).free >> 20 for n in c.nodes]
    return code != 0, f"restore exited with {code}, with {free} MiB free and a reserve of 64: {out.strip().splitlines()[-1]}"


main(__file__, case, both=True)
