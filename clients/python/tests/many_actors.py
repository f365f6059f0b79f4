"""Run by test/clients, which kills and pauses nodes meanwhile: many_actors.py CA SEND_TOKEN READ_TOKEN ACTORS URL

It sends until its standard input ends, prints a line for each turn, and fails at a wrong answer.
"""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from unittest import TestCase

import keelhaul

check = TestCase()
stop = threading.Event()
ca, send_token, read_token, actors, url = sys.argv[1:]
sender = keelhaul.Client(url, ca=ca, token=send_token, timeout=120)
reader = keelhaul.Client(url, ca=ca, token=read_token, timeout=120)


def pay(key: str) -> None:
    box, view = sender.actor("shipment", key), reader.actor("shipment", key)
    for n in count(1):
        ack = box.send("payment", {"cents": n}, id=f'pay/"€{n}')
        check.assertEqual((ack.position, ack.reply), (n, {"events": n}))
        if n % 5 == 0:  # these share batches with the other actors' payments, and fail alone
            with check.assertRaisesRegex(keelhaul.Problem, "id_reused"):
                box.send("payment", {"cents": n + 1}, id=f'pay/"€{n}')
            with check.assertRaises(keelhaul.Error) as caught:
                sender.actor("account", f"{key}/{n}").send("settle")
            check.assertIn("forbidden", f"{caught.exception} {caught.exception.__cause__}")
            check.assertEqual(view.read().state["paid_cents"], n * (n + 1) // 2)
        sys.stdout.write(key + "\n")
        if stop.wait(0.02):
            break
    check.assertEqual([turn.id for turn in view.history()], [f'pay/"€{i + 1}' for i in range(n)])
    check.assertTrue(box.send("payment", {"cents": n}, id=f'pay/"€{n}').duplicate)


with ThreadPoolExecutor(int(actors)) as pool:
    payers = [pool.submit(pay, f'py/ö "{i}') for i in range(int(actors))]
    sys.stdin.read()
    stop.set()
    for payer in payers:
        payer.result()
