#!/usr/bin/env python3
"""A firewall or NAT forgets the open connections to the bucket, in silence. New ones work at once. How long do the archive and the standby wait? The control resets them."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from cloud import *


def case(w):
    cloud = Cloud(w)
    cloud.meddle = lambda h: time.sleep(0.03)  # a bucket in another region
    a = w.region("a").init().archive(PLACE)
    b = w.region("b").stand_by(PLACE)
    a.send_many([(f"cell/c{i}", "op", "1", {}) for i in range(100)])
    assert b.applied()
    ports = [line.split()[2].rpartition(":")[2] for line in subprocess.check_output(["ss", "-Htn", "state", "established", "dport = :9000"], text=True).splitlines()]
    rule = f"tcp dport 9000 tcp sport {{ {', '.join(ports)} }} {'reject with tcp reset' if CONTROL else 'drop'}"
    subprocess.run(["nft", "-f-"], text=True, check=True, input=f"table inet nat {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}")
    began = time.time()

    def cut():
        return json.loads(a.must("archive", "status", PLACE, "--json"))["newest_cut"]["record"]
    time.sleep(1.5)
    before = cut()
    until(lambda: cut() > before, 100, 0.5)
    gap = time.time() - began
    a.kill_all()
    began = time.time()
    done = b.cli("promote", "--primary-is-down", "--wait", "100s")
    assert done.returncode == 0, done.said
    took = time.time() - began
    return took > 20, f"with {len(ports)} connections forgotten, the next cut came after {gap:.0f} s, and a promotion then took {took:.0f} s"


main(case)
