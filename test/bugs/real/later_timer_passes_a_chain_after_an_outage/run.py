#!/usr/bin/env python3
"""Five steps are due a second apart, and each sets the next by its own due time. "close" is due a second after the last.
The actor's nodes are killed before the first step, and started again after "close" is due.

--control kills nothing. --pause stops the nodes with SIGSTOP instead. --old runs 79a1140c."""
import os, sys
sys.dont_write_bytecode = True
here = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [os.path.join(here, "../slow_calls_rig"), "test/bugs/real/slow_calls_rig"]
import turns
from turns import *
turns._here = here  # for main.go


def case(c):
    for _ in range(3):
        c.add()
    c.found("--shards", 3)
    keys = [f"a{i}" for i in range(20)]
    for key in keys:
        send(c, key, {}, message="open")
    if not CONTROL:
        for n in c.nodes:
            n.pause() if "--pause" in sys.argv else n.stop()
        time.sleep(8)
        for n in c.nodes:
            n.pause(False), n.start()
    assert until(lambda: all(len(seen(c, key)) == 6 for key in keys), 40)
    wrong = [s for key in keys if (s := seen(c, key)) != sorted(s)]
    return bool(wrong), f"{len(wrong)} of 20 actors' timers fired out of the order of their due times {wrong[:1]}"


main(__file__, case)
