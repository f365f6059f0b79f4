#!/usr/bin/env python3
"""Three nodes are restarted in turn behind a model of a Kubernetes Service, which drops a pod 1 s after its end began.
A preStop sleep in deploy/kubernetes.yaml is honoured. With --control there is one of 2 s."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "frame_rig"))
from frame import *

import itertools, re, signal, threading

LAG = 1.0


def case(dir):
    hook = re.search(r"(?s)preStop:.{0,80}?(\d+)", open("deploy/kubernetes.yaml").read())
    sleep = 2 if CONTROL else int(hook[1]) if hook else 0
    with Cluster(BIN, "parcelwise", *FLAGS) as c:
        pool, statuses, over, open_for = {1, 2, 3}, [], threading.Event(), []

        def load():
            for i in itertools.count():
                if over.wait(0.01):
                    return
                nodes = sorted(pool)
                statuses.append(c.send(nodes[i % len(nodes)], f"shipment/s{i}", "payment", "p", {"cents": 1}))

        (caller := threading.Thread(target=load, daemon=True)).start()
        for n in (3, 2, 1):
            threading.Timer(LAG, pool.discard, [n]).start()
            time.sleep(sleep)
            began = time.time()
            c.process[n].send_signal(signal.SIGTERM)
            while c.get(n, "/healthz")[0]:
                time.sleep(0.005)
            open_for.append(round(1000 * (time.time() - began)))
            c.process[n].wait()
            time.sleep(LAG + 1)
            c.start(n)
            assert c.until(lambda: c.get(n, "/readyz?caught_up=true")[0] == 200 and c.cli("status", "--check") == 0, 60)
            pool.add(n)
            time.sleep(3)
        over.set()
        caller.join()
    return statuses.count(0), len(statuses), "sends with no answer", (
        f"the ports closed {open_for} ms after SIGTERM; {sum(s not in (0, 200) for s in statuses)} sends got an error from a node")


main(__file__, case)
