"""Prints a listing, a collection and what is pending. See test/clients/browse_test.go."""

import sys

import keelhaul

client = keelhaul.Client(sys.argv[1].split(","), ca=sys.argv[2], token=sys.argv[3], timeout=120)
locker = client.actor("locker", "a&b+0")
print(len(set(client.list("locker"))), *(found.key for found in client.list("locker", prefix="a&b+1099")))
print(len(dict(locker.items("slots"))), *(f"{k}={v}" for k, v in locker.items("slots", after="a&b+998")))
print(*(f"{timer.name} {timer.every_ms}" for timer in locker.pending().timers), next(locker.history()).sent_by)
