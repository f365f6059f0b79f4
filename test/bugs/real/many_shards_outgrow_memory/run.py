#!/usr/bin/env python3
"""Founds three nodes of 256 MiB with the most shards that init takes, and sends next to nothing."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from pods import *


def peak(n):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{n.process.pid}/status") if line.startswith("VmHWM"))


def case(control):
    with World() as w:
        nodes = [Pod(w, f"n{i}", f"10.9.1.{i}") for i in (1, 2, 3)]
        for n in nodes:
            n.start("--listen", n.ip + ":7400", "--join", "10.9.1.1:7400", "--memory", "256MiB")
        code, said = w.cli(nodes[0], "init", "--nodes", "3", "--shards", "1024" if control else "16384", "--wait", "60s")
        if code == 1 and "memory" in said:
            print("held: init refused:", said)
            return 0
        assert json.loads(nodes[0].get("/v1/cluster")[1])["initialized"], said
        time.sleep(30)
        peaks = [peak(n) for n in nodes]
        taken = sum(nodes[0].pay(f"k{k}", "a")[0] == 200 for k in range(10))
        over = max(peaks) > 256 * 1.1
        print(f"{'BUG' if over else 'held'}: init exited {code}. With --memory 256MiB and no load, the peaks of resident memory were {peaks} MiB. {taken} of 10 sends were then taken")
        return int(over)


play(case)
