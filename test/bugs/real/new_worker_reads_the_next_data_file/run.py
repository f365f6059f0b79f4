#!/usr/bin/env python3
"""A Python program reads rates.json as it loads. The files are replaced, and some workers exit before any restart.
In the control it says `import rates`."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "polyglot_rig"))
from rig import CONTROL, main

import json

LOAD = "import rates; FACTOR = rates.FACTOR" if CONTROL else '''
FACTOR = json.loads(Path(__file__).with_name("rates.json").read_text())["factor"]
'''
APP = '''
import json, os
from pathlib import Path
from pydantic import BaseModel
from keelhaul import actors as kh
''' + LOAD + '''

class Fee(BaseModel):
    cents: int = 0

shop = kh.Actor("shop", Fee)

@shop.on("buy")
def buy(t: kh.Turn[Fee], m: Fee) -> None:
    t.state.cents += m.cents * FACTOR

@shop.on("exit")
def leave(t: kh.Turn[Fee], m: Fee) -> None:
    os._exit(1)

kh.serve(shop)
'''


def release(c, factor):
    return c.release("app", {"app.py": APP, "rates.py": f"FACTOR = {factor}", "rates.json": json.dumps({"factor": factor})})


def buy(c, key):
    assert c.send(f"shop/{key}", "buy", {"cents": 100}, tries=100)[0] == 200
    return c.state(f"shop/{key}")["cents"], json.loads(c.read_text(f"/v1/actors/shop/{key}/history")[1])["turns"][0]["build"]


def case(c):
    c.up(release(c, 1))
    worker = release(c, 10)
    for k in range(8):
        c.send(f"shop/fatal{k}", "exit")
    during = [buy(c, k) for k in range(12)]
    c.deploy(worker)
    wrong, (_, after) = sum(cents != 100 for cents, _ in during), buy(c, "after")
    return wrong > 0, f"with no node restarted, {wrong} of 12 sales were tenfold, under build {during[0][1]}; the next release is {after}"


main(case)
