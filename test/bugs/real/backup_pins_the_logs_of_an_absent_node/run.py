#!/usr/bin/env python3
"""Three nodes on disks of 1 GiB, with about 145 MiB of data. n3 is stopped, and 512 actors replace their states for 12 s, which adds no data. That load ends.
A backup begins, over a link of 24 Mbit/s, and meanwhile new actors add about 220 MiB. --control stops no node. --no-backup stops n3, and takes no backup."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks_rig"))
from rig import *


def case(c):
    c.flags = ["--memory", "512MiB"]
    n1, n2, n3 = c.add(disk="1g"), c.add(disk="1g"), c.add(disk="1g")
    c.found()
    store = lambda key: n1.ask("POST", f"/v1/actors/cell/{key}/add", {"V": 1, "Fill": 100000}, "1", 10000)[0]
    assert all(store(f"old{k}") == 200 for k in range(1000))
    before = used(n1)
    if not CONTROL:
        n3.stop(signal.SIGTERM)
    busy = Load(c, 250, actors=512, fill=100000, prefix="b", open=64, readers=0)
    assert until(lambda: busy.total >= 3000 or min(used(n1), used(n2)) > 560, 30, 0.05) and busy.finish(), "the load was too slow"
    small = Load(c, 100, actors=500, readers=1)
    k = c.place()
    sh(f"tc qdisc add dev v{k} root tbf rate 24mbit burst 64k latency 50ms")
    command = ["sleep", "50"] if "--no-backup" in sys.argv else [f"{BIN}/keelhaul", "--url", f"http://{n1.ip}:7700", "backup", c.dir + "/backup"]
    backup = subprocess.Popen(["nsenter", f"--net={c.dir}/run/{k}.net", *command], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    began, at_first, peak, stored, refused = time.time(), used(n1), 0, 0, []
    while backup.poll() is None and time.time() < began + 100:
        if stored < 2300 and (status := store(f"new{stored}")) == 200:
            stored += 1
        elif stored < 2300 and status == 429:
            refused.append(time.time())
        peak = max(peak, used(n1), used(n2))
        time.sleep(0.005)
    took = time.time() - began
    time.sleep(8)
    spell = refused[-1] - refused[0] if refused else 0
    return spell > 15, (f"n1's disk had {before} of 1024 MiB at first, and {at_first} when the backup began. In its {took:.0f} s (exit {backup.poll()}) the fuller of n1 and n2 reached {peak}. "
                        f"{stored} of 2300 new actors were stored, and the rest got 429 for {spell:.0f} s. Small sends waited up to {small.worst(began):.1f} s. Afterwards n1 has {used(n1)} MiB")


main(__file__, case)
