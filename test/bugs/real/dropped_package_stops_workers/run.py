#!/usr/bin/env python3
"""A library that is an ES module imports a package. Its next version does without, so npm removes that. Workers are replaced before any restart.
In the control the package stays."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "polyglot_rig"))
from rig import CONTROL, main

import shutil, time

NODE = '''
import * as kh from "keelhaul/actors";
import { z } from "zod";

import { RATE } from "tariff";

const Fee = z.object({ cents: z.int().default(0) });
const shop = kh.actor("shop", Fee);
shop.on("buy", { body: Fee }, (t, m) => { t.state.cents += m.cents * RATE; });
kh.serve(shop);
'''

APP = {"app.mjs": NODE}


def buy(c, key):
    """Gives the saved amount, or the status as text."""
    status, _ = c.send(f"shop/{key}", "buy", {"cents": 100}, tries=3, ms=3000)
    return c.state(f"shop/{key}")["cents"] if status == 200 else str(status)


def replace_workers(c):
    """As the kernel does when memory is short. These are the rig's own processes."""
    for n in c.process:
        for pid in c.children(n):
            os.kill(pid, 9)
    time.sleep(3)


def case(c):
    install = lambda name, text: c.release(f"app/node_modules/{name}", {"index.js": text, "package.json": '{"type": "module", "main": "index.js"}'})
    install("unit", "export const RATE = 1;")
    install("tariff", 'export { RATE } from "unit";')
    c.up(c.release("app", APP))
    assert buy(c, "before") == 100
    install("tariff", "export const RATE = 10;")
    if not CONTROL:
        shutil.rmtree(f"{c.dir}/app/node_modules/unit")
    replace_workers(c)
    sales = [buy(c, k) for k in range(3)]
    return sales != [100] * 3, f"sales of 100 gave {sales}; ERR_MODULE_NOT_FOUND is in the log: {'ERR_MODULE_NOT_FOUND' in open(c.dir + '/n1.log').read()}"


main(case, typescript=True)
