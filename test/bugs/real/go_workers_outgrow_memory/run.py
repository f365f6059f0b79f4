#!/usr/bin/env python3
"""Parcelwise with states of 900 KB, on nodes of 256 MiB. After two kills the workers' heaps come on top of each node's whole budget.
The control leaves the kills out. A worker's share of the executable is not counted."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "crashes_rig"))
from rig import CONTROL, main

import glob, threading, time


def mib(pid, field):
    try:
        return next((int(l.split()[1]) >> 10 for l in open(f"/proc/{pid}/status") if l.startswith(field)), 0)
    except OSError:
        return 0


def resident(pid):
    try:
        return [mib(pid, "VmRSS")] + [mib(child, "RssAnon") for f in glob.glob(f"/proc/{pid}/task/*/children") for child in open(f).read().split()]
    except OSError:
        return []


def case(c):
    c.flags = ["--memory", "256MiB"]
    for n in c.nodes:
        n.program = "parcelwise"
    c.found()
    if not CONTROL:
        c.kill_twice()
    load = "bench --duration 12s --keys 120 --state-bytes 900000 --distribution uniform --window 400 --patience 10s".split()
    bench, most = threading.Thread(target=lambda: c.cli(*load, timeout=90)), []
    bench.start()
    while bench.is_alive():
        most = max(most, *(resident(n.p.pid) for n in c.nodes), key=sum)
        time.sleep(0.05)
    assert sum(most) > 120
    return sum(most) > 256, f"with --memory 256MiB a node had {most[0]} MiB and its workers {sum(most[1:])}, {sum(most)} in all"


main(case, programs=("parcelwise",))
