#!/usr/bin/env python3
"""Actors are erased while the bucket is away, and a node's disk is replaced meanwhile. Does `archive lost` list the erasures, or say that it cannot?"""
import os, signal, subprocess, sys, time
from datetime import datetime, timezone

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive_rig"))
from arig import *

PLACE, ACTORS = "s3://west/archive", [f"cell/c{i}" for i in range(60)]


def stamp():
    return datetime.now(timezone.utc).isoformat()


def case(c):
    with S3(c) as s3:
        c.found(3)
        c.whole()
        c.must("archive", "start", PLACE, "--wait", "30s")
        c.send_many([(a, "op", "1", {"note": "address", "pad": "x" * 30000}) for a in ACTORS])  # enough for the logs to be truncated
        time.sleep(3)
        before = stamp()

        s3.process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        for a in ACTORS:
            c.insist("DELETE", f"/v1/actors/{a}", None, {"Idempotency-Key": "gdpr"})
        c.send_many([(f"cell/payer{i}", "op", "1", {"call": "debit", "name": "1"}) for i in range(60)])
        if not CONTROL:
            c.kill(3)
            c.wipe(3)
            c.start(3)
            assert until(lambda: any(n["name"] == "n3" and n["hosts"] >= 2 and not n.get("behind") for n in c.get("/v1/cluster")["nodes"]), 60, 1), "n3 hosts nothing"
        time.sleep(3)
        s3.process.send_signal(signal.SIGCONT)
        back = time.time()
        assert until(lambda: datetime.fromisoformat(status(c, PLACE)["newest_cut"]["from"]).timestamp() > back + 5, 60, 1), "the cuts did not resume"

        lost = c.cli("archive", "lost", PLACE, "--at", before)
        lines = [json.loads(line) for line in lost.stdout.splitlines()]
        erasures, calls = {l["actor"] for l in lines if l.get("erased")}, {l["key"] for l in lines if l.get("key")}
        made = {line.split()[0] for line in open(c.env["BANK"])}

        # The archive does have them all: its newest cut knows of each.
        c.found(3, "restore", PLACE, "--at", "latest")
        there = sum("last_erasure" in c.get(f"/v1/actors/{a}/history") for a in ACTORS)
        assert there == len(ACTORS) and len(made) == 60, (there, len(made))
        warned = lost.returncode != 0 or any(word in lost.stderr.lower() for word in ("gap", "generation", "shard", "between"))
        return (erasures != set(ACTORS) or calls != made) and not warned, (
            f"the newest cut has all {there} erasures, and `archive lost` exited {lost.returncode} with {len(erasures)} of them, and {len(calls)} of {len(made)} calls: {lost.stderr.splitlines()[-1]!r}")


main(case, own=True)
