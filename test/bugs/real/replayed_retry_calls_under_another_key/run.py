#!/usr/bin/env python3
"""Ids come from the record. A fee is refused, and its letter is put back with a new id, which pays by an unnamed call. The cluster is restored
from before the refusal (in the control, from between it and the letter), and the source is replayed. The program is standby_rig's."""
import os, sys
sys.dont_write_bytecode = True
RIGS = next(d for d in (os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."), "test/bugs/real") if os.path.isdir(f"{d}/ledger_rig"))
sys.path.insert(0, f"{RIGS}/ledger_rig")
from more import *


def case(w):
    if not os.environ.get("HAS_CELLS"):
        subprocess.check_call(["go", "build", "-o", f"{w.bin}/app", f"{RIGS}/standby_rig/main.go"])
    os.environ["BANK"] = f"{w.dir}/bank"
    paid = lambda: open(os.environ["BANK"]).read().splitlines() if os.path.exists(os.environ["BANK"]) else []
    w.start_kafka()
    w.start_cluster(), w.topic("fees"), w.topic("dead")
    w.configure("sources: [{name: fees, topic: fees, type: cell, message: op, ids: own, dead_letters: dead, id: {field: /note}}]")
    c = w.connector()
    w.feed([record("other", dict(note="first"))])
    began = stamp(time.time() - 1)
    CONTROL or w.must("backup", f"{w.dir}/backup")
    w.feed([record("a", dict(note="fee-1", call="900", refuse=True))])
    CONTROL and w.must("backup", f"{w.dir}/backup")
    w.feed([dict(w.kafka("read", "dead")[0], value=json.dumps(dict(note="fee-1-again", call="900")))])
    assert until(lambda: len(paid()) == 1)

    w.restore(f"{w.dir}/backup")
    assert until(lambda: "resume" in c.says(), 60), c.says()
    code, said = w.command("resume", "fees", began)
    assert code == 0, said
    w.feed([record("other", dict(note="last"))])
    open(f"{w.dir}/keys", "w").write(paid()[0].split()[0] + "\n")
    checked = w.cli("calls", "release", "--keys", f"{w.dir}/keys", "--yes")[0]
    checked and w.must("calls", "release", "--yes")
    assert until(lambda: len(paid()) > 1, 15), "the call did not leave"
    return len(set(paid())) > 1, f"the release with the bank's keys exits {checked}{', and one without them follows' * bool(checked)}; for one fee the bank has {sorted(set(paid()))}"


main(case)
