#!/usr/bin/env python3
"""Two actors swap the values of a unique index, by way of a third."""
import json, os, signal, subprocess, sys, threading, time, random

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connect_rig"))
from world import CONTROL, main, record, request, until


def case(w):
    w.start_postgres()
    w.start_cluster()
    w.configure(f"sinks:\n- {{name: sql, types: [ledger], postgres: {{url: '{w.DATABASE}'}}}}")
    c = w.connector()
    assert until(c.ready)
    assert w.sql("CREATE UNIQUE INDEX ON keelhaul.ledger ((state->>'note'))") == ""
    rows = lambda: w.sql("SELECT key || '=' || (state->>'note') FROM keelhaul.ledger ORDER BY key").split()
    for i, (key, text) in enumerate([("a", "x"), ("b", "y"), ("a", "spare"), ("b", "x"), ("a", "y"), ("z", "later")]):
        w.send(key, "note", {"text": text})
        if CONTROL or i < 2:
            assert until(lambda: f"{key}={text}" in rows())
        if i == 1 and not CONTROL:
            c.stop()
    if not CONTROL:
        c.start()
    sound = until(lambda: rows() == ["a=y", "b=x", "z=later"], 25)
    return not sound, f"the cluster has a=y b=x z=later, and the table {rows()}; /readyz says {c.says()[:200]!r}"


main(case)
