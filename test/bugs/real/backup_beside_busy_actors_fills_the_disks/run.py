#!/usr/bin/env python3
"""Three sound nodes on disks of 1 GiB, with about 145 MiB of data. 512 actors keep replacing their states, which adds no data.
A backup is taken over a link of 16 Mbit/s, and so lasts about 80 s. --control takes no backup."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks_rig"))
from rig import *


def case(c):
    c.flags = ["--memory", "512MiB"]
    n1, _, _ = c.add(disk="1g"), c.add(disk="1g"), c.add(disk="1g")
    c.found()
    for k in range(1000):
        assert c.some().ask("POST", f"/v1/actors/cell/stored{k}/add", {"V": 1, "Fill": 100000}, "1", 10000)[0] == 200
    busy, small = Load(c, 250, actors=512, fill=100000, prefix="b", open=64, readers=0), Load(c, 100, actors=500, readers=1)
    time.sleep(7)
    k = c.place()
    sh(f"tc qdisc add dev v{k} root tbf rate 16mbit burst 64k latency 50ms")
    command = ["sleep", "80"] if CONTROL else [f"{BIN}/keelhaul", "--url", f"http://{n1.ip}:7700", "backup", c.dir + "/backup"]
    backup = subprocess.Popen(["nsenter", f"--net={c.dir}/run/{k}.net", *command], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    began, before, answers = time.time(), [used(n) for n in c.nodes], []
    peak = before
    while backup.poll() is None and time.time() < began + 110:
        answers.append(c.some().ask("POST", f"/v1/actors/cell/p{len(answers)}/add", {"V": 1}, "1")[0])
        peak = [max(p, used(n)) for p, n in zip(peak, c.nodes)]
        time.sleep(0.1)
    ended = {n.name: open(n.log).read().splitlines()[-1].rpartition("/data: ")[2] for n in c.nodes if not n.up}
    wait = small.worst(began)
    return bool(ended) or answers.count(429) > len(answers) // 10, (
        f"in {time.time() - began:.0f} s the disks went from {before} to {peak} of 1024 MiB. {answers.count(429)} of {len(answers)} tiny sends to new actors got 429, "
        f"and a Go client's small sends waited up to {wait:.1f} s. Nodes that exited: {ended}")


main(__file__, case)
