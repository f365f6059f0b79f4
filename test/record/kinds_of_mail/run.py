#!/usr/bin/env python3
"""A burst of BOXES actors each charge an account of their own. Meanwhile unrelated desks each send two letters to one clerk.
How late are those? With --control the burst is the same, and the two letters go to two clerks. With PANIC=1 the charges fail."""
import os, sys, time

sys.dont_write_bytecode = True
sys.path[:0] = ["test/bugs"]
from releases import CONTROL, Releases, main

BOXES, SECONDS, MEMORY = int(os.environ.get("BOXES", 250_000)), int(os.environ.get("PROBE", 45)), os.environ.get("MEMORY", "2GiB")
os.environ.setdefault("GOMAXPROCS", "2")


def mail_of_another_kind(bin):
    with Releases(bin, "app", "--memory", MEMORY) as c:
        for ship in range(BOXES // 2000):
            c.must(f"ship/s{ship}", "unload", "1", {"Boxes": 2000, "Bug": "PANIC" in os.environ})
        waiting, first, second, send, end = {}, 0, 0, 0, time.time() + SECONDS
        while time.time() < end and second < 20:
            began, key = time.time(), f"d{time.time()}"
            clerks = [key, key + "b" * CONTROL]
            c.must(f"desk/{key}", "write", "1", {"To": clerks})
            waiting[time.time()], send = set(clerks), max(send, time.time() - began)
            time.sleep(1)
            for sent, clerks in list(waiting.items()):
                asked = time.time()
                late = sorted(ms / 1000 for k in clerks for ms in c.state(f"clerk/{k}")["LateMs"] or [])
                if len(late) == 2:
                    del waiting[sent]
                late += [asked - sent] * 2
                first, second = max(first, late[0]), max(second, late[1])
        return second > 15, (f"beside a burst of {BOXES} messages of another kind, a client's send took up to {send:.1f} s, "
                             f"a desk's first letter up to {first:.1f} s, and its second {second:.1f} s{' or more' * (second > 15)}")


main(__file__, {"app": ["main.go"]}, mail_of_another_kind)
