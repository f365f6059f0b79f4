#!/usr/bin/env python3
"""Actors of a sink with four parts keep swapping unique values."""
import os, random, re, sys, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [os.path.join(HERE, "..", "connect_rig")]
from world import CONTROL, main, until


def case(w):
    w.start_cluster(1)
    w.start_postgres()
    w.configure(f'sinks: [{{name: pg, parts: {1 if CONTROL else 4}, types: [ledger], postgres: {{url: "{w.DATABASE}"}}}}]')
    notes = {f"k{i}": str(i) for i in range(60)}
    for key in notes:
        w.send(key, "note", {"text": notes[key]})
    c = w.connector()
    assert until(lambda: w.sql("SELECT count(*) FROM keelhaul.ledger") == "60")
    assert not w.sql("CREATE UNIQUE INDEX ON keelhaul.ledger ((state->>'note'))")
    end = time.time() + 60
    while time.time() < end:
        a, b = random.sample(list(notes), 2)
        notes[a], notes[b] = notes[b], notes[a]
        for key in a, b:
            w.send(key, "note", {"text": notes[key]})
        time.sleep(0.03)
    deadlocks = c.log().count("deadlock detected")
    return deadlocks > 0, f"{deadlocks} runs ended in a deadlock, of " + str(set(re.findall(r"Process \d+: (.{,58})", open(f"{w.dir}/postgres.log").read())))


main(case)
