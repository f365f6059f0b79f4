#!/usr/bin/env python3
"""A release has a log.Fatal in a timer's handler, and 300 such timers come due. Setup takes a second. Sound sends to other actors then wait behind the search for each culprit.
In the control that handler panics instead."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "crashes_rig"))
from rig import CONTROL, main

import threading, time

TIMERS, SETUP, SECONDS = int(os.environ.get("TIMERS", 300)), os.environ.get("SETUP", "1s"), int(os.environ.get("SECONDS_WATCHED", 70))


def case(c):
    c.flags += ["--warm-up", SETUP]
    c.found()
    c.kill_twice()  # or the first two timers would do that
    c.supervise()
    waits, waiting = [], {}

    def sound(k):
        for i in range(1 << 30):
            waiting[k] = time.time()
            status = c.send(f"shipment/sound{k}", "file", {"papers": str(i)}, f"i{i}", seconds=1000)[0]
            waits.append((time.time() - waiting.pop(k), status))
            time.sleep(0.2)
    for k in range(12):
        threading.Thread(target=sound, args=(k,), daemon=True).start()
    time.sleep(6)
    waits.clear()
    sends = [{"type": "shipment", "key": f"bad{k}", "message": "bad", "id": "b", "body": {"how": "panic" if CONTROL else "fatal", "later": True}} for k in range(TIMERS)]
    c.some().ask("POST", "/v1/batch", {"sends": sends})
    time.sleep(SECONDS)
    still = [time.time() - t for t in list(waiting.values())]
    longest, parked = max([w for w, _ in waits] + still), sum(n.metrics().get("keelhaul_host_parked", 0) for n in c.nodes)
    assert parked
    return longest > 15, (f"in {SECONDS} s, 12 sound actors got {len(waits)} answers; the longest wait was {longest:.1f} s, and {sum(w > 15 for w in still)} have still none after over 15 s; "
                          f"{parked:.0f} of {TIMERS} timers are parked; {sum(n.ready() for n in c.nodes)} nodes are ready, and {sum(n.deaths for n in c.nodes)} have died")


main(case)
