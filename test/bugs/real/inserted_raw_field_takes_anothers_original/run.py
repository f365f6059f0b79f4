#!/usr/bin/env python3
"""A release inserts a raw field before another in a binary form. In the control the stored JSON has no space."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from releases import CONTROL, Releases, main


def an_invoice_is_read_as_a_refund(bin):
    with Releases(bin, "release1") as c:
        c.must("shipment/k", "book", "book", {"Space": "" if CONTROL else " "})
        before = c.state("shipment/k")
        c.upgrade("release2")
        status, answer = c.call("shipment/k", "touch", "touch", seconds=3)
        after = c.state("shipment/k") if status == 200 else answer
    return status == 200 and after["Invoice"] != before["Invoice"], f"stored {before}; after the release a turn got {status}: {after}"


main(__file__, {r: ["main.go", r + ".go"] for r in ("release1", "release2")}, an_invoice_is_read_as_a_refund)
