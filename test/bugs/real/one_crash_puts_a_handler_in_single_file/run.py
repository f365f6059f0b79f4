#!/usr/bin/env python3
"""One handler takes 40 messages a second that need 48 MB for a moment, and 150 that take 80 ms. It crashes one node, once.

In the --control they need 1 MB, with the same crash. Run it from the checkout's root."""
import collections, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("test/bugs/real/operator_rig"))
import nodes
from nodes import *
nodes.HERE = os.path.dirname(os.path.abspath(__file__))


def case(c):
    for _ in range(3):
        c.add(disk="2g")
    c.found("--shards", 3)
    answers, deaths = collections.Counter(), 0

    def run(key, body):
        time.sleep(random.random())
        while True:
            status, a = c.some().ask("POST", f"/v1/actors/cell/{key}/work", body, os.urandom(6).hex())
            answers[status, a.get("detail", "")[-100:]] += 1
            time.sleep(0.5 + random.random())
    for i in range(190):
        threading.Thread(target=run, args=(f"k{i}", {"MB": 1 if CONTROL else 48} if i < 40 else {"Ms": 80}), daemon=True).start()
    time.sleep(5)
    say("before:", answers.most_common(3))
    c.fault("armed")
    c.some().ask("POST", "/v1/actors/cell/x/work", {"Crash": True}, "1", 300)
    for i in range(250):
        for n in c.nodes:
            deaths += not n.up
            n.start()
        if i == 125:
            answers.clear()
        time.sleep(0.2)
    assert deaths
    return answers[200, ""] < 0.8 * answers.total(), f"{deaths} death; 25 to 50 s later, {answers[200, '']} of {answers.total()} sound sends passed: {answers.most_common(3)}"


main(__file__, case)
