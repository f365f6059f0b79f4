#!/usr/bin/env python3
"""The message op has a field of its own type. Can it be imported, with a key and an id that it has no place for?"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "backup_rig"))
from rig import CONTROL, main  # with --control the message is Parcelwise's payment, which is flat

TO, FIELD, VALUE = (("shipment", "payment"), "cents", 5) if CONTROL else (("cell", "op"), "ms", 5)


def case(c):
    c.found(1)
    said = []
    for name, text in ("a.jsonl", f'{{"box": "a", "event": "1", "{FIELD}": {VALUE}}}\n'), ("b.csv", f"box,event,{FIELD}\nb,1,{VALUE}\n"):
        with open(f"{c.dir}/{name}", "w") as file:
            file.write(text)
        done = c.cli("import", *TO, file.name, "--key-field=box", "--id-field=event")
        if not c.get(f"/v1/actors/{TO[0]}/{name[0]}")["position"]:
            said.append(f"{name}: {done.stderr.splitlines()[0]}")
    return bool(said), said or "both lines had their turns"


main(case, own=not CONTROL)
