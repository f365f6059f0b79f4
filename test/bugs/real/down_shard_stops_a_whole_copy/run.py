#!/usr/bin/env python3
"""Two nodes of five die while a reader of the feed is in the middle of its copy."""
import json, os, signal, subprocess, sys, threading, time, random

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connect_rig"))
from world import CONTROL, main, record, request, until


def case(w):
    w.start_cluster(5, "init", "--shards", "20")
    keys = [f"k{k}" for k in range(100)]
    for key in keys:
        w.send(key, "tick", {})

    def page(**more):
        status, text = request(7701, "POST", "/v1/feed", dict(types=["ledger"], limit=2, **more))
        return [json.loads(text)] if status == 200 else []

    pages = page(start="copy")
    for n in [5] if CONTROL else [4, 5]:
        w.stop_node(n)
    time.sleep(15)
    up = {key for key in keys if request(7701, "POST", f"/v1/actors/ledger/{key}/tick", {}, {"Idempotency-Key": "2", "Keelhaul-Timeout-Ms": "300"})[0] == 200}
    end = time.time() + 20
    while time.time() < end and not pages[-1]["caught_up"]:
        pages += page(cursor=pages[-1]["cursor"])
        time.sleep(0.02)
    fed = {turn["key"] for p in pages for turn in p["turns"]}
    return not up <= fed, f"{len(up)} actors took a turn; the reader got {len(fed)} of those, and {sum(len(p.get('actors', [])) for p in pages)} actors of its copy"


main(case)
