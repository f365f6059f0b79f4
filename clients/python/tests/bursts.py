"""Run by test/clients, which kills and pauses nodes meanwhile: bursts.py CA SEND_TOKEN READ_TOKEN ACTORS URL

Threads send bursts with repeats among them, which travel as chains. An actor's Nth message must have its Nth turn.
"""

import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import count

import keelhaul

BURST = 8
stop = threading.Event()
ca, send_token, _, actors, url = sys.argv[1:]
client = keelhaul.Client(url, ca=ca, token=send_token, timeout=120)


def pay(key: str) -> None:
    box = client.actor("shipment", key)
    lines = box._process.get().lines
    with ThreadPoolExecutor(BURST + 1) as pool:

        def send(n: int) -> Future[keelhaul.Ack]:
            sent = pool.submit(box.send, "payment", {"cents": n}, id=str(n))
            while not (sent.done() or lines.unsettled(box._path, [str(n)])):  # until it has its place
                time.sleep(0.0002)
            return sent

        for first in count(1, BURST):
            numbers = list(range(first, first + BURST))
            if first > 1:
                numbers.insert(first % 7, first - 1)
            for n, sent in [(n, send(n)) for n in numbers]:
                ack = sent.result()
                assert (ack.position, ack.duplicate) == (n, n < first), (key, n, ack)
            sys.stdout.write(key + "\n")
            if stop.wait(0.1):
                return


with ThreadPoolExecutor(int(actors)) as payers:
    paying = [payers.submit(pay, f"py/{i}") for i in range(int(actors))]
    sys.stdin.read()
    stop.set()
    for payer in paying:
        payer.result()
