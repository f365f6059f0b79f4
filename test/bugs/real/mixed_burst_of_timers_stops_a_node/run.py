#!/usr/bin/env python3
"""Timers of a sound handler that come due together, of which one in four has work to do, must only be late. With --control they are spread over 40 s."""
import os, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "frame_rig"))
import frame
from frame import request, until

ACCOUNTS = 1600


def case(dir):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    with frame.process("taskset", "-c", cores, *frame.serve(f"{frame.BIN}/own", f"{dir}/data"), "--insecure", "--join", "127.0.0.1:8410", log=f"{dir}/log") as node:
        frame.found()
        steps = request(7701, "POST", "/v1/actors/account/gauge/gauge", {"Ms": 100}, "gauge")[1]["reply"]
        due, step = time.time() + 15, 40 / ACCOUNTS if frame.CONTROL else 0
        for i in range(ACCOUNTS):
            assert request(7701, "POST", f"/v1/actors/account/{i}/open", {"BillAtMs": int(1000 * (due + i * step)), "Steps": steps if i % 4 == 0 else 0}, "open")[0] == 200
        waiting = list(range(ACCOUNTS))

        def over():
            while waiting and request(7701, "GET", f"/v1/actors/account/{waiting[0]}")[1].get("state", {}).get("Billed"):
                del waiting[0]
            return not waiting or node.poll() is not None

        until(over, 120)
        took, code, log = time.time() - due, node.poll(), open(f"{dir}/log").read()
    if code is not None:
        return 1, 1, "nodes that failed", f"the node exited with {code}, {took:.0f} s after the timers came due: {log.splitlines()[-1][:100]}"
    return int(bool(waiting)), 1, "nodes that failed", f"after {took:.0f} s, {'not ' if waiting else ''}all accounts are billed"


frame.main(__file__, case, own=True)
