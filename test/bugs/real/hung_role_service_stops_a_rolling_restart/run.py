#!/usr/bin/env python3
"""A primary has a standby, and uses a role. The bucket's region goes silent, with the service that issues credentials. One node is restarted."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from cloud import *


def case(w):
    cloud, a = Cloud(w), unstarted(w, "a")
    cloud.by_role(a)
    cloud.life = 20  # in place of the usual hour
    a.start_all(), a.init().archive(PLACE)
    b = w.region("b").stand_by(PLACE)
    assert b.applied()
    b.kill_all()
    cloud.meddle = lambda h: (h.command != "POST" or not CONTROL) and not time.sleep(600)  # in the control only the bucket hangs
    time.sleep(28)
    waits, over = [0], False

    def load():
        while not over:
            began = time.time()
            a.insist("POST", f"/v1/actors/cell/c{len(waits) % 100}/op", {}, {"Idempotency-Key": str(len(waits))}, n=1)
            waits.append(time.time() - began)
    threading.Thread(target=load, daemon=True).start()
    began, old = time.time(), a.process[3]
    old.terminate()
    stopped = until(lambda: old.poll() is not None, 40)  # as long as the chart and the unit allow
    stopping = time.time() - began
    a.kill(3), a.start(3)
    began = time.time()
    ready = until(lambda: a.request("GET", "/readyz?caught_up=true", n=3)[0] == 200, 75)
    starting, over = time.time() - began, True
    return not stopped or starting > 20, (f"the node {'stopped' if stopped else 'had to be killed'} {stopping:.0f} s after SIGTERM, and was {'' if ready else 'not '}ready "
                                          f"{starting:.0f} s after its start; the longest send took {max(waits):.1f} s")


main(case)
