#!/usr/bin/env python3
"""Four services each get four calls with a request and a sequel of 1 MB, which take 8 s. Then 20 other actors each make a call of 51 KB to a fifth.

--control makes the large calls 900 bytes. --old runs 79a1140c."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../slow_calls_rig"))
from turns import *


def case(c):
    n = c.add()
    c.found()
    for i in range(16):
        send(c, f"large{i}", {"Calls": [{"Name": "large", "Bytes": 900 if CONTROL else 1_000_000, "Slow": f"slow{i // 4}"}]})
    for i in range(20):
        send(c, f"other{i}", {"Calls": [{"Name": "other", "Data": text(51_000), "Slow": "slow5"}]})
    begun = lambda: sum(l.endswith("other") for l in lines(c, "begun"))
    late = not until(lambda: begun() == 20, 15)
    peak = next(int(l.split()[1]) >> 10 for l in open(f"/proc/{n.p.pid}/status") if "VmHWM" in l)
    return late, f"{begun()} of the fifth service's 20 calls left within 15 s; the node of 256 MiB peaked at {peak}"


main(__file__, case)
