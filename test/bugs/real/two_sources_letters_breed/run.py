#!/usr/bin/env python3
"""Two sources of one topic both refuse a record. Each dead letter is put back once, without keelhaul-id, after the cause is mended."""
import os, subprocess, sys

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HERE, "..", "connect_rig"))
from world import CONTROL, main, record, until
import world


def case(w):
    os.mkdir(own := f"{w.dir}/bin")
    for name in "keelhaul", "keelhaul-connect", "kafkatool":
        os.symlink(f"{w.bin}/{name}", f"{own}/{name}")
    with open(f"{w.dir}/app.go", "w") as file:  # the rig's program, whose "settle" refuses
        file.write(open(f"{world.HERE}/app/main.go").read().replace('actor.NotYet("the ledger is not open")', "os.ErrClosed"))
    subprocess.check_call(["go", "build", "-trimpath", "-o", f"{own}/app", file.name], env=dict(os.environ, CGO_ENABLED="0"))
    w.bin = own
    w.start_kafka()
    w.start_cluster(1)
    w.topic("in")
    w.topic("dead")
    w.configure("sources:\n" + "".join(f"- {{name: {s}, topic: in, type: ledger, message: settle, key: {{header: {s}}}, dead_letters: dead}}\n" for s in ("payer", "payee")))
    c = w.connector()
    if CONTROL:
        w.send("bob", "open", {})
    produced = 0

    def put(r):
        nonlocal produced
        w.produce("in", [r])
        produced += 1
        assert until(lambda: w.committed("payer", "in") == w.committed("payee", "in") == produced, 60), c.says()

    put(record("k", {"n": 5}, payer="ann", payee="bob"))
    for key in "ann", "bob":
        w.send(key, "open", {})
    while produced <= 6 and len(letters := w.kafka("read", "dead")) >= produced:
        del letters[produced - 1]["headers"]["keelhaul-id"]
        put(letters[produced - 1])
    got = w.entries("ann"), w.entries("bob")
    return got != ([5], [5]), f"of one record the actors have {got}; {produced - 1} letters were put back, of {[(l['headers'].get('keelhaul-read-by'), l['headers']['keelhaul-offset'], l['headers']['keelhaul-id'][-14:]) for l in w.kafka('read', 'dead')]}"


main(case)
