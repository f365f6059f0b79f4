#!/usr/bin/env python3
"""A node of 256 MiB has 100 slow services. Each gets 20 calls with 50 kB in the request and in the sequel. No fault.

--control gives all those calls to four of the services. --old runs 79a1140c."""
import os, sys
sys.dont_write_bytecode = True
here = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [os.path.join(here, "../slow_calls_rig"), "test/bugs/real/slow_calls_rig"]
import turns
from turns import *
turns._here = here  # for main.go


def case(c):
    n, services = c.add(), 100
    c.found()
    for i in range(20 * services):
        send(c, str(i), {"By": i % (4 if CONTROL else services), "Text": text(50_000)}, message="check")
    time.sleep(10)
    peak = next(int(l.split()[1]) >> 10 for l in open(f"/proc/{n.p.pid}/status") if "VmHWM" in l)
    return peak > 256, f"the node of 256 MiB peaked at {peak}"


main(__file__, case)
