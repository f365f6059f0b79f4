#!/usr/bin/env python3
"""A restore loses 2,000 actors. A table of a million rows refers to the sink's, by a column without an index, and to none of the lost ones."""
import json, os, sys, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HERE, "..", "connect_rig"))
from world import CONTROL, main, until


def case(w):
    w.start_cluster(1)
    w.start_postgres()
    w.configure(f'sinks: [{{name: pg, types: [ledger], postgres: {{url: "{w.DATABASE}"}}}}]')
    c = w.connector()
    count = lambda: w.sql("SELECT count(*) FROM keelhaul.ledger")
    w.send("live", "tick", {})
    w.keelhaul("backup", f"{w.dir}/backup")
    with open(f"{w.dir}/in.jsonl", "w") as file:
        file.writelines(json.dumps(dict(key=f"k{n}")) + "\n" for n in range(2000))
    w.keelhaul("import", "ledger", "tick", file.name, "--key-field", "key", "--id", "first")
    assert until(lambda: count() == "2001")
    assert not w.sql("CREATE TABLE remarks AS SELECT 'live'::text COLLATE \"C\" AS key FROM generate_series(1, 1000000)", "ALTER TABLE remarks ADD FOREIGN KEY (key) REFERENCES keelhaul.ledger ON DELETE CASCADE")
    assert not CONTROL or not w.sql("CREATE INDEX ON remarks (key)")
    c.stop()
    w.restore(f"{w.dir}/backup")
    status, said = w.command("refill", "pg")
    if status:
        return False, f"refill fails: {said}"
    c.start()
    assert until(lambda: w.sql("SELECT copying FROM keelhaul._cursors") == "f")
    waits = []
    for n in 2, 3:
        time.sleep(3)
        w.send("live", "tick", {})
        began = time.time()
        until(lambda: w.sql("SELECT state->'count' FROM keelhaul.ledger WHERE key = 'live'") == str(n), 70)
        waits.append(round(time.time() - began))
    return min(waits) > 30 and count() != "1", f"two turns were awaited for {waits} s (70 at most); the table has {count()} rows for 1 actor; the connector says {c.says()!r}; its log ends {c.log()[-500:]!r}"


main(case)
