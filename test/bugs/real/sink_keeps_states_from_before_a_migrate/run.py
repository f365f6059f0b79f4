#!/usr/bin/env python3
"""A deploy with a Migrate, while a PostgreSQL sink runs. One of two actors takes a turn afterwards."""
import json, os, re, shutil, signal, subprocess, sys, threading, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [os.path.join(HERE, "..", "connect_rig")]
from world import CONTROL, main, record, request, until


def cards(w):
    """Runs app.go in place of the rig's program."""
    os.mkdir(own := f"{w.dir}/bin")
    for name in "keelhaul", "keelhaul-connect":
        os.symlink(f"{w.bin}/{name}", f"{own}/{name}")
    subprocess.check_call(["go", "build", "-trimpath", "-o", f"{own}/app", f"{HERE}/app.go"], env=dict(os.environ, CGO_ENABLED="0"))
    w.bin = own
    w.start_cluster(1)


def deploy(w, release):
    w.stop_node(1, signal.SIGTERM)
    w.start_node(1, release)
    assert until(lambda: request(7701, "GET", "/readyz")[0] == 200)


def spend(w, key, cents, id=None):
    w.ask("POST", f"/v1/actors/card/{key}/spend", dict(id=id or os.urandom(8).hex(), cents=cents))


def case(w):
    cards(w)
    w.start_postgres()
    w.configure(f'sinks: [{{name: pg, types: [card], postgres: {{url: "{w.DATABASE}"}}}}]')
    c = w.connector()
    positions = lambda: w.sql("SELECT sum(position) FROM keelhaul.card")
    spend(w, "busy", 100)
    spend(w, "idle", 700)
    assert until(lambda: positions() == "2")
    deploy(w, "1" if CONTROL else "2")
    spend(w, "busy", 100)
    until(lambda: positions() == "3")
    rows = lambda: json.loads(w.sql("SELECT json_object_agg(key, state) FROM keelhaul.card"))
    states = {key: w.ask("GET", f"/v1/actors/card/{key}")["state"] for key in ("busy", "idle")}
    same = until(lambda: rows() == states, 30)
    return not same and c.ready(), f"the cluster has {states}, and the table {rows()}; the connector says {c.says()!r}"


main(case)
