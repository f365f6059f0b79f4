"""Run by test/clients, against a node that cannot compare this event with the first: unverified.py URL"""

import sys
from unittest import TestCase

import keelhaul

check = TestCase()
with keelhaul.Client(sys.argv[1], timeout=60) as client:
    with check.assertRaises(keelhaul.Problem) as raised:
        client.actor("shipment", "box").send("charge", {"Fee": {"Cents": 900}}, id="e")
    code, first = raised.exception.code, raised.exception.first
    assert first is not None
    check.assertEqual((code, first.position, first.refused, first.reply), ("id_unverified", 1, False, "charged"))
