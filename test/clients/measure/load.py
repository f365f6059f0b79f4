"""Makes load for main.go: load.py CLIENT SETTINGS. Latency counts from when a send was due, after the first second."""

import collections
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, sys.argv[1])
import keelhaul

settings = json.loads(sys.argv[2])
client = keelhaul.Client(settings["urls"], ca=settings["ca"], token=Path(settings["token_file"]).read_text())
answers, latencies = [], []
start = time.monotonic()
end = start + settings["seconds"]


def send(due):
    key = f"s{int(settings['keys'] * random.random() ** 2)}"  # low numbers are the busy ones
    ack = client.actor("shipment", key).send("payment", {"cents": 1})
    answers.append((key, ack.position, ack.reply["events"]))
    if due > start + 1:
        latencies.append(time.monotonic() - due)


def keep_sending():
    while (now := time.monotonic()) < end:
        send(now)


with ThreadPoolExecutor(settings["callers"]) as pool:
    calls = [] if settings["rate"] else [pool.submit(keep_sending) for _ in range(settings["callers"])]
    due = start
    while settings["rate"] and (due := due + random.expovariate(settings["rate"])) < end:
        time.sleep(max(due - time.monotonic(), 0))
        calls.append(pool.submit(send, due))
took = time.monotonic() - start
for call in calls:
    call.result()

turns = collections.Counter()
for key, position, events in sorted(answers):  # each actor's must be 1, 2, 3 and so on
    turns[key] += 1
    assert position == events == turns[key], (key, position, events)

latencies.sort()
p50, p99 = (round(1000 * latencies[int(share * len(latencies))], 1) for share in (0.5, 0.99))
print(json.dumps({"sends": len(answers), "per_second": round(len(answers) / took), "p50_ms": p50, "p99_ms": p99}))
