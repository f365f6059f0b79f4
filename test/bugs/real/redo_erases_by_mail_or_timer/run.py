#!/usr/bin/env python3
"""A bad release refuses a message whose handler has an actor erased by a timer, or by mail. A fee follows. In the control the handler erases by itself."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "shop_rig"))
from rig import *


def play(victim, **forget):
    with Shop(1) as c:
        c.begin("bad", "--replicas", "1")
        c.ok(victim, "old", cents=1)
        assert c.op("a", "forget-me", odd=True, **(dict(do="erase") if CONTROL else forget))[0] == 422
        c.ok(victim, "fee", cents=900)  # the customer has come back
        build = c.j("history", "acct/a", "--last", "1")["turns"][0]["build"]
        c.term(1), c.start("good", 1), c.ready()
        code, said = c.k("redo", "acct", "--build", build, "--yes")
        cents = lambda: (c.get(f"/v1/actors/acct/{victim}")[1].get("state") or {}).get("cents", 0)
        until(lambda: cents() < 900, 5)
        bodies = [t.get("body") for t in c.j("history", f"acct/{victim}")["turns"] if t.get("id") == "fee"]
        return cents() < 900, f"redo exits {code}; the account has {cents()} of the later fee's 900, and that fee's body is {bodies}"


def by_a_timer():
    return play("a", do="timer", tag="grace", ms=500, next=dict(do="erase"))


def by_mail():
    return play("a" if CONTROL else "b", do="mail", to="b", next=dict(do="erase"))


main(__file__, ["bad", "good"], by_a_timer, by_mail)
