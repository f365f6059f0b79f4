"""Run by test/clients, against a node that has the orders of test/early: webhook.py URL"""

import gzip
import sys
import unittest

import keelhaul

check = unittest.TestCase()
with keelhaul.Client(sys.argv[1], timeout=60) as client:
    events, order = client.webhook("order", "event"), client.actor("order", "python")
    event = b'{"id": "e1", "new": null, "data": {"order": "python", "cents": 9007199254740993, "memo": null}}'
    check.assertRaisesRegex(keelhaul.NotYet, "is not open", events.send, event)
    order.send("open")
    check.assertFalse(events.send(gzip.compress(b"\xef\xbb\xbf" + event)).duplicate)
    check.assertTrue(order.send("event", event, id="e1").duplicate)
    check.assertRaisesRegex(keelhaul.Problem, "takes its id", order.send, "event", event)
    check.assertRaisesRegex(keelhaul.Problem, "takes its key", events.send, {"id": "e2"})
    check.assertRaisesRegex(keelhaul.Problem, "not JSON", events.send, event[:-1])
    check.assertRaisesRegex(keelhaul.Problem, "too_large", events.send, gzip.compress(b" " * (2 << 20)))
    events.send({"id": "e2", "data": {"order": "python"}, "fits only without spaces": [0] * 500_000})
    check.assertEqual(order.read().state, {"open": True, "events": ["e1", "e2"], "cents": 9007199254740993})
