#!/usr/bin/env python3
"""A struct embeds terms that it stores in full, and that its unmarshaler interns. In the control it does not intern them."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from releases import CONTROL, Releases, main

os.environ["CONTROL"] = "1" if CONTROL else ""


def a_stored_nil_is_read_as_zero(bin):
    with Releases(bin, "release1") as c:
        c.must("shipment/k", "move", "first")
        before = c.state("shipment/k")
        c.upgrade("release2")
        status, _ = c.call("shipment/k", "move", "second", seconds=3)
        after = c.state("shipment/k")["Saw"] if status == 200 else None
    return status == 200 and after != before["Saw"], f"stored {before}; after a release took the limit's pointer off, a turn got {status} and saw {after!r}"


main(__file__, {r: ["main.go", r + ".go"] for r in ("release1", "release2")}, a_stored_nil_is_read_as_zero)
