#!/usr/bin/env python3
"""Three nodes have a processor each, and 3,000 timers that each want 30 ms of one every second. The disks are sound.
With --control the handlers compute nothing."""
import os, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster
from releases import CONTROL, main


def processors_are_starved(bin):
    os.environ["GOMAXPROCS"] = "1"
    with Cluster(bin, "app", "--memory", "1GiB") as c:
        for at in range(0, 3000, 500):
            sends = [dict(type="worker", key=str(k), message="start", id="start", body={"Ms": 0 if CONTROL else 30}) for k in range(at, at + 500)]
            c.request(1, "POST", "/v1/batch", {"sends": sends})
        time.sleep(45)
        stalls = [open(f"{c.dir}/n{n}.log").read().count("the disk has stalled") for n in NODES]
        return any(stalls), f"the nodes have given up their shards for a stalled disk {stalls} times"


main(__file__, {"app": ["main.go"]}, processors_are_starved)
