#!/usr/bin/env python3
"""One run of a handler hangs. A retry with its keys in another order is applied, and then the first copy is sent again.

--control lets no run hang. --old runs 79a1140c."""
import os, sys
sys.dont_write_bytecode = True
here = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [os.path.join(here, "../slow_calls_rig"), "test/bugs/real/slow_calls_rig"]
import turns
from turns import *
turns._here = here  # for main.go


def case(c):
    n = c.add()
    c.found()
    if not CONTROL:
        c.fault("stall")
    assert post(n, "a", '{"Cents":5,"Kind":1}', "id")[0] == (200 if CONTROL else 500)
    assert until(lambda: post(n, "a", '{"Kind":1,"Cents":5}', "id")[0] == 200, 10)
    began = time.time()
    status, a = post(n, "a", '{"Cents":5,"Kind":1}', "id", headers={"Keelhaul-Codes": "id_unverified"})
    _, plain = post(n, "a", '{"Cents":5,"Kind":1}', "id")
    until(lambda: post(n, "a", '{"Cents":5,"Kind":1}', "id")[0] == 200, 30)
    return status != 200, f"a true repeat got {status} {a.get('code')} (without Keelhaul-Codes: {plain.get('code')}), and waited {time.time() - began:.0f} s for a 200"


main(__file__, case)
