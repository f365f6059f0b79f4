"""Prints shipments' turns from the feed. See test/clients/feed_test.go."""

import sys

import keelhaul

client = keelhaul.Client(sys.argv[1].split(","), timeout=120)
cursor = None
while True:  # it begins again from its cursor now and then, as after a restart
    for page in client.feed("shipment", cursor=cursor, start="copy", states=True, limit=50):
        for change in page.changes:
            print(change.key, change.turn.position if change.turn else 0, change.state_position, change.state["events"])
        cursor = page.cursor
        if len(page.changes) % 2:
            break
