#!/usr/bin/env python3
"""The retention is cut by mistake while the bucket is slow to answer. Does a restore to a time before the mistake undo it?"""
import os, re, signal, subprocess, sys, time
from datetime import datetime, timezone

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive_rig"))
from arig import *

PLACE = "s3://west/archive"


def case(c):
    with S3(c) as s3:
        c.found(3, "init", "--retention", "90d")
        c.whole()
        c.must("archive", "start", PLACE, "--wait", "30s")
        c.send_many([(f"shipment/box-{i}", "customs_fee", "1", {"account": "acme", "cents": 1}) for i in range(20)])
        time.sleep(3)
        if not CONTROL:
            s3.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        at = datetime.now(timezone.utc).isoformat()
        time.sleep(4)
        c.must("set", "retention", "90s")
        assert c.get("/v1/cluster")["retention_ms"] == 90_000
        time.sleep(1)
        s3.process.send_signal(signal.SIGCONT)
        time.sleep(4)
        c.found(3, "restore", PLACE, "--at", at)
        ms = c.get("/v1/cluster")["retention_ms"]
        return ms != 90 * 86400_000, f"a restore to 4 s before `set retention 90s` has a retention of {ms / 1000:.0f} s; before it was 90 days"


main(case)
