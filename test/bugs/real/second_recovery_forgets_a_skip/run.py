#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "upgrade_rig"))
from frame import *


def replicas(c, key):
    return sorted(int(r[1:]) for r in c.get(f"/v1/actors/box/{key}/placement")[1]["replicas"])


def apart(c, key):
    return next(k for i in range(999) if len(set(replicas(c, k := f"far{i}")) & set(replicas(c, key))) == 1)


def recover(c, release, key, spared, lose):
    """Recovers the shard of an actor, from a replica that has missed what lose does."""
    others = replicas(c, spared)
    keeper, *lost = sorted(replicas(c, key), key=lambda n: n not in others)
    assert len(set(lost) & set(others)) < 2, "the receiver would lose its majority too"
    c.term(keeper)
    lose()
    time.sleep(2)
    c.stop(*lost), c.empty(*lost)
    c.start(release.program, keeper, *lost)
    time.sleep(8)
    plan = until(lambda: re.search(r"type ([0-9a-f]{8})\b", c.cli(release.command, "recover", n=keeper)[1]), 60, 1)
    c.must(release.command, "recover", "--confirm", plan[1], n=keeper)
    c.ready(), c.whole(release.command)
    assert until(lambda: c.cli(release.command, "mail")[0] == 0 and not c.get("/v1/cluster")[1]["shards"]["moving"], 40, 1)


def skip_and_repeat(old, new):
    """With --control the skip comes before the kept replica stops, so the second recovery loses nothing."""
    release = old if "--old" in sys.argv else new
    with Cluster(5, "512MiB") as c:
        c.found(release.program, release.command, "--shards", "10")
        c.whole(release.command)
        to, skipped = apart(c, "s"), []
        safe = {c.get(f"/v1/actors/box/{k}/placement")[1]["shard"]: k for i in range(99) if len(set(replicas(c, k := f"r{i}")) & set(replicas(c, "s")) - set(replicas(c, to))) < 2}.values()
        post = lambda id, to: c.apply("box/s", "post", id + to, {"To": to})
        parked = lambda: c.listed("/v1/parked", "messages")
        skip = lambda: skipped.extend(c.ask("POST", "/v1/parked/skip", {"actor": m["actor"], "id": m["id"]})[0] for m in parked())
        recover(c, release, "s", to, lambda: [post("lost", k) for k in safe])
        to = min(safe, key=lambda k: len(set(replicas(c, k)) & set(replicas(c, "s"))))  # replicas have moved
        post("new", to)
        until(parked, 5)
        if CONTROL:
            skip(), time.sleep(8)
        recover(c, release, "s", to, lambda: (skip(), time.sleep(3)))
        post("lost", to)
        time.sleep(20)
        sent, got, left = c.state("box/s")["Sent"], c.state(f"box/{to}")["Got"], len(parked())
        listed = c.must(release.command, "mail").count(f"box/{to} ")
        return got > sent or got + left < sent, f"skips {skipped}; {sent} fees sent, {got} applied, {left} parked, {listed} listed"


main(__file__, ".", skip_and_repeat, commit="79a1140c")
