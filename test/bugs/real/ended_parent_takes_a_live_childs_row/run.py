#!/usr/bin/env python3
"""Rows of a sink refer to others with ON DELETE CASCADE, and a parent is erased."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connect_rig"))
from world import CONTROL, main, until


def case(w):
    w.start_cluster(1)
    w.start_postgres()
    w.configure(f'sinks: [{{name: pg, types: [ledger], postgres: {{url: "{w.DATABASE}"}}}}]')
    c = w.connector()
    keys = lambda: w.sql("SELECT key FROM keelhaul.ledger ORDER BY key").split()
    for key, body in ("other", {}), ("parent", {}), ("child", {"text": "parent"}):
        w.send(key, "note", body)
        assert until(lambda: key in keys())
    assert not w.sql("ALTER TABLE keelhaul.ledger ADD parent text GENERATED ALWAYS AS (state->>'note') STORED REFERENCES keelhaul.ledger" + ("" if CONTROL else " ON DELETE CASCADE"))
    w.ask("DELETE", "/v1/actors/ledger/parent")
    assert until(lambda: "parent" not in keys() or not c.ready())
    told = until(lambda: "child" in keys() or not c.ready(), 10)
    return not told, f"the table has {keys()}; the connector says {c.says()!r}"


main(case)
