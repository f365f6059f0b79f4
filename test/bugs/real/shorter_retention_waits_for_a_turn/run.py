#!/usr/bin/env python3
"""`keelhaul set retention` to a shorter time frees nothing in a shard that takes no turns, as when the disks are full."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../timers_rig"))
from rig import *

DISK, PATIENCE = 300, 60


class SmallDisks(Cluster):
    def start(self, n):
        os.mkdir(f"{self.dir}/n{n}")
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={DISK}m", "tmpfs", f"{self.dir}/n{n}"])
        super().start(n)

    def __exit__(self, *_):
        for n, p in self.process.items():
            p.kill()
            p.wait()
            subprocess.call(["umount", "-l", f"{self.dir}/n{n}"])
        super().__exit__()

    def used(self):
        return [shutil.disk_usage(f"{self.dir}/n{n}").used >> 20 for n in self.nodes]


def event(key):  # only the history keeps its 30 kB
    return dict(type="job", key=key, message="fire", id="a", body=dict(Pad=os.urandom(15_000).hex()))


def play(c):
    made, refused = 0, 0
    while refused < 8 and not (CONTROL and made >= 2000):  # the control leaves room, so its shards go on taking turns
        answer = c.request(1, "POST", "/v1/batch", {"sends": [event(f"j{made + i}") for i in range(20)]})[1]
        made, refused = (made, refused + 1) if answer.count(b"nearly full") == 20 else (made + 20, 0)
        time.sleep(0.3 if refused else 0.03)
        assert made < 30_000, "the disks did not fill"
    full = c.used()
    assert c.cli("set", "retention", "7s") == 0
    since, answers, kept = time.time(), [], 100
    while time.time() < since + PATIENCE and kept:
        e = event(f"new{len(answers)}")
        answers.append(c.send(1, "job/" + e["key"], "fire", "a", e["body"]))
        time.sleep(0.3)
        if len(answers) % 10 == 0:
            kept = sum(bool(c.json(f"/v1/actors/job/j{i}/history")["turns"]) for i in range(100))
    return kept > 0, (
        f"History took the disks to {full} MiB of {DISK}, and the retention was set to 7 s. {time.time() - since:.0f} s later they were at {c.used()} MiB, "
        f"{kept} of the first 100 turns were still kept, and {answers.count(429)} of {len(answers)} new sends had got 429.")


main(__file__, play, make=SmallDisks)
