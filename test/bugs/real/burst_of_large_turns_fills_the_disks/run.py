#!/usr/bin/env python3
"""24 clients send batches of turns that each put 630 kB of items, to three nodes with small, empty disks. They may get 429, but no node may exit.
In the control one client sends one turn at a time. DISK sets the MiB."""
import collections, os, random, sys, time, uuid

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), "..", "stress_rig"))
from stressrig import CONTROL, Nodes, frame, own_mounts, small_disks, spawn

DISK = int(os.environ.get("DISK", 300))


def case(dir):
    with small_disks(dir, 3, DISK), Nodes(dir, 3, program="own") as c:
        end, answers, used = time.time() + 25, collections.Counter(), []

        def client():
            while time.time() < end and not c.ended():
                sends = [dict(type="attic", key=uuid.uuid4().hex, message="edit", id="1", body=dict(Put=list(range(14)), Bytes=45000)) for _ in range(1 if CONTROL else 40)]
                answers.update(r["status"] for r in c.request(random.choice(c.all), "POST", "/v1/batch", {"sends": sends})[1].get("results", []))
                time.sleep(0.07 * CONTROL)

        clients = [spawn(client) for _ in range(1 if CONTROL else 24)]
        while any(t.is_alive() for t in clients):
            used.append(max(c.used()))
            time.sleep(1)
        time.sleep(2)
        dead, seen = c.ended(), f"the fullest disk of {DISK} MiB, by the second: {used}; answers {dict(answers)}."
        if dead:
            seen += f" Nodes {dead} exited: {open(f'{dir}/n{dead[0]}.log').readlines()[-1].replace(dir, '')[:100]}."
            for n in dead:
                c.start(n)
            time.sleep(8)
            seen += f" After a restart {c.ended()} are down, at {c.used()} MiB"
        return len(dead), 3, "nodes that exited", seen


own_mounts()
frame.main(__file__, case, own=True)
