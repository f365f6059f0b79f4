"""Does with the Python client what libraries.go asks, and says what came of it."""

import collections
import concurrent.futures
import dataclasses
import json
import sys
import threading

settings = json.loads(sys.argv[1])
sys.path.insert(0, sys.argv[2])
import keelhaul

client = keelhaul.Client(settings["urls"], token=settings["token"], ca=settings["ca"])
printing = threading.Lock()


def answer(call, status, **fields):
    with printing:
        print(json.dumps({"tag": call["tag"], "status": status, **fields}), flush=True)


def perform(call):
    shipment, timeout = client.actor("shipment", call["key"]), call["timeout_ms"] / 1000
    try:
        if call["do"] == "send":
            ack = shipment.send(call["message"], call["body"], id=call["id"], timeout=timeout)
            answer(call, 200, **dataclasses.asdict(ack))
        elif call["do"] == "read":
            answer(call, 200, **dataclasses.asdict(shipment.read(timeout=timeout)))
        else:
            for turn in shipment.watch(1):
                fields = {name.rstrip("_"): value for name, value in dataclasses.asdict(turn).items()}
                answer(call, 200, turns=[fields])
    except keelhaul.Refused as refusal:
        answer(call, 422, code=refusal.code, position=refusal.position)
    except keelhaul.Unknown:
        answer(call, 0)
    except keelhaul.Error as error:
        answer(call, -1, detail=repr(error))
    except Exception as error:  # which the client does not document
        answer(call, -2, detail=repr(error))


# Calls block, so an actor's sends have a thread of their own, which keeps their order.
senders = collections.defaultdict(lambda: concurrent.futures.ThreadPoolExecutor(1))
for line in sys.stdin.buffer:
    call = json.loads(line)
    if call["do"] == "send":
        senders[call["key"]].submit(perform, call)
    else:
        threading.Thread(target=perform, args=[call], daemon=True).start()
