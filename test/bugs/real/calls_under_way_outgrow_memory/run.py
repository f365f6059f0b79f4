#!/usr/bin/env python3
"""Calls that wait for slow services must not take a node past its --memory. With --control the services answer at once."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "frame_rig"))
import frame
from frame import request, until

DOCUMENTS, MIB = 250, 256


def case(dir):
    command = [*frame.serve(f"{frame.BIN}/own", f"{dir}/data"), "--memory", f"{MIB}MiB", "--insecure", "--join", "127.0.0.1:8410"]
    with frame.process(*command, env=dict(frame.ENV, TAKES="0s" if frame.CONTROL else "40s")) as node:
        frame.found()
        for i in range(DOCUMENTS):  # one at a time
            assert until(lambda: request(7701, "POST", f"/v1/actors/document/{i}/check", {"By": i % 4, "Text": "x" * 900_000}, "check")[0] == 200, 60)
        for i in range(DOCUMENTS):
            assert until(lambda: request(7701, "GET", f"/v1/actors/document/{i}")[1].get("state", {}).get("Checked"), 120), "the calls did not end"
        peak = next(int(line.split()[1]) >> 10 for line in open(f"/proc/{node.pid}/status") if line.startswith("VmHWM"))
    return int(peak > MIB), 1, "nodes over their memory", f"the node's peak was {peak} MiB, with --memory {MIB}MiB"


frame.main(__file__, case, own=True)
