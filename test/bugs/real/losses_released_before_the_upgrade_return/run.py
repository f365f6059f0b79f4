#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "upgrade_rig"))
from frame import *


def replicas(c, key):
    return sorted(int(r[1:]) for r in c.get(f"/v1/actors/box/{key}/placement")[1]["replicas"])


def apart(c, key):
    return next(k for i in range(999) if len(set(replicas(c, k := f"far{i}")) & set(replicas(c, key))) == 1)


def recover(c, release, key, lose=lambda: None):
    """Recovers the shard of an actor, from a replica that has missed what lose does."""
    keeper, *lost = replicas(c, key)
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


def restore_after_the_upgrade(old, new):
    """With --control the recovery and the release are made on the new code too."""
    with Cluster(5, "512MiB") as c:
        first = new if CONTROL else old
        c.found(first.program, first.command, "--shards", "10")
        c.whole(first.command)
        sender = apart(c, "r")
        lost = lambda: sum(m["count"] for m in c.listed("/v1/mail", "mail") if m["kind"] == "lost")
        recover(c, first, "r", lambda: [c.apply(f"box/{sender}", "op", id, {"Do": "post", "To": "r"}) for id in "abc"])
        assert until(lambda: lost() == 3)
        c.must(first.command, "mail", "release", "--yes")
        for n in c.nodes:
            c.term(n), c.start(new.program, n), c.ready(), c.whole(new.command)
        assert until(lambda: c.get("/v1/cluster")[1].get("version") >= 12) and lost() == 0
        c.must(new.command, "backup", f"{c.dir}/backup")
        c.stop(), c.empty(), c.start(new.program), c.alive()
        c.must(new.command, "restore", f"{c.dir}/backup", "--nodes", "5")
        return lost() > 0, f"3 losses were released, and none was listed at the backup; after its restore {lost()} are listed"


main(__file__, "../upgrade_rig/box", restore_after_the_upgrade, commit="79a1140c")
