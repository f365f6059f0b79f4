#!/usr/bin/env python3
"""A generated column or a CHECK cannot take one actor's state, and PostgreSQL's code for that is not of class 22, 23 or 54. With --control it is a square root, whose error is."""
import os, sys
sys.dont_write_bytecode = True
ME = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(ME, "..", "ledger_rig"))
import more
from more import *

COLUMNS = {
    "ltree": "ADD path ltree GENERATED ALWAYS AS (text2ltree(state->>'sum')) STORED",  # "-5" is no label: 42601
    "function": "ADD CHECK (sound(state))",  # P0001
}


def case(w):
    w.start_cluster()
    w.start_postgres()
    w.sql("CREATE EXTENSION ltree", "CREATE FUNCTION sound(s jsonb) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS "
          "$$BEGIN IF (s->>'sum')::int < 0 THEN RAISE 'negative sum'; END IF; RETURN true; END$$")
    w.configure("sinks:\n" + "".join(f" - {{name: {name}, types: [ledger], postgres: {{url: '{w.DATABASE}', schema: s_{name}}}}}\n" for name in COLUMNS))
    w.send("erased", "add", {"n": 1})
    connector = w.connector()
    keys = lambda name: w.sql(f"SELECT string_agg(key, ' ' ORDER BY key) FROM s_{name}.ledger")
    for name, column in COLUMNS.items():
        assert until(lambda: keys(name) == "erased")
        column = "ADD root int GENERATED ALWAYS AS (sqrt((state->>'sum')::int)) STORED" if CONTROL else column
        assert (said := w.sql(f"ALTER TABLE s_{name}.ledger {column}")) == "", said
    w.send("odd", "add", {"n": -5})
    time.sleep(2)
    w.send("sound", "add", {"n": 900})
    w.must("erase", "ledger/erased", "--id", "gdpr/1", "--yes")
    good = until(lambda: all(keys(name) == "sound" for name in COLUMNS), 40)
    return not good, f"the tables should have the row 'sound' alone, and have { {name: keys(name) for name in COLUMNS} }; /readyz: {connector.says()!r}"


main(case)
