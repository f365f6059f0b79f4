"""Send messages to a Keelhaul cluster, and read and watch its actors.

with keelhaul.Client(["http://127.0.0.1:7700"]) as client:
    box = client.actor("shipment", "box-1")
    box.send("customs_fee", {"account": "acme", "cents": 900}, id="customs/812")
    print(box.read().state)
"""

from ._actor import Actor
from ._browse import Pending, PendingMail, PendingTimer
from ._client import Client
from ._documents import Ack, Snapshot, Turn
from ._errors import Blocked, Error, FirstAnswer, NotYet, Problem, Refused, Unavailable, Unknown
from ._feed import Change, FeedPage
from ._index import Found, Query
from ._webhook import Webhook

__all__ = [
    "Ack",
    "Actor",
    "Blocked",
    "Change",
    "Client",
    "Error",
    "FeedPage",
    "FirstAnswer",
    "Found",
    "NotYet",
    "Pending",
    "PendingMail",
    "PendingTimer",
    "Problem",
    "Query",
    "Refused",
    "Snapshot",
    "Turn",
    "Unavailable",
    "Unknown",
    "Webhook",
]
