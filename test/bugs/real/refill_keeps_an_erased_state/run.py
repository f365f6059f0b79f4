#!/usr/bin/env python3
"""An actor is erased while its sink is stopped, and its next state is one that the table refuses. The sink is refilled, and an empty table refers to it."""
import os, sys

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HERE, "..", "connect_rig"))
from world import CONTROL, main, until


def case(w):
    w.start_cluster(1)
    w.start_postgres()
    w.configure(f'sinks: [{{name: pg, types: [ledger], postgres: {{url: "{w.DATABASE}"}}}}]')
    c = w.connector()
    rows = lambda: w.sql("SELECT * FROM keelhaul.ledger")
    w.send("ann", "note", {"text": "private"})
    assert until(lambda: "private" in rows())
    assert not w.sql("ALTER TABLE keelhaul.ledger ADD CHECK (state ? 'note')")
    assert CONTROL or not w.sql("CREATE TABLE remarks (key text REFERENCES keelhaul.ledger ON DELETE CASCADE)")
    c.stop()
    w.ask("DELETE", "/v1/actors/ledger/ann")
    w.send("ann", "tick", {})
    if "--no-refill" not in sys.argv:
        status, said = w.command("refill", "pg")
        if status:
            return False, f"refill fails: {said}"
    c.start()
    assert until(lambda: w.sql("SELECT key FROM keelhaul._refused") == "ann"), c.says()
    gone = until(lambda: "private" not in rows(), 20)
    return not gone, f"the actor is {w.state('ann')}; the table has {rows()!r}; _erased has {w.sql('SELECT key FROM keelhaul._erased')!r}; the connector says {c.says()!r}"


main(case)
