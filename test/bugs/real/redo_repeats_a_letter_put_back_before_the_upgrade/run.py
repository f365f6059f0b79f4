#!/usr/bin/env python3
"""Ids come from the record. Under 0c2b6e74 a refused fee's letter is put back with a new id and all its headers. After the upgrade the operator
runs redo, which says that dead letters need no --except. With --control the letter is put back after the upgrade."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "ledger_rig"))
from more import *


def case(w):
    w.start_kafka()
    present, w.bin = w.bin, f"{w.bin}/earlier"
    w.start_cluster(), w.topic("fees"), w.topic("dead"), w.configure(SOURCE.replace("}]", ", id: {field: /id}}]"))
    c, began = w.connector(), stamp(time.time() - 5)
    w.deploy("bad")
    w.feed([record("a", dict(id="fee-1", n=900))])
    w.deploy("mended")
    letters = [dict(w.kafka("read", "dead")[0], value=json.dumps(dict(id="fee-1-again", n=900)))]
    CONTROL or w.feed(letters)
    c.stop()
    w.bin = present
    w.deploy("mended"), c.start()
    CONTROL and w.feed(letters)
    assert w.state("a")["sum"] == 900
    code, _ = w.cli("redo", "ledger", "--since", began, "--yes")
    total = w.state("a")["sum"]
    return total != 900, f"redo exits {code}, and the ledger has {total} for a fee of 900"


main(case, earlier="0c2b6e74")
