#!/usr/bin/env python3
"""A Go client gives 200 actors 40 messages each, whose turns wait 0.3 s: 12 s of work. Meanwhile it sends 40 messages a second to
idle actors, and so does a second client. How long do those take? With --control each slow message waits for the last one's answer."""
import os, re, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "clients_rig"))
import rig


def case(c):
    took = rig.go("sender", "one-at-a-time" if rig.CONTROL else "at-once")
    shared, apart = took["shared"], took["apart"]
    assert apart[-1] < 2.5, f"the machine is too slow: {apart[-1]}"
    metrics = "".join(c.get(n, "/metrics")[1].decode() for n in rig.NODES)
    count = lambda code: sum(int(float(x)) for x in re.findall(rf'^keelhaul_\w*sends\w*{{.*"{code}".*}} (\S+)$', metrics, re.M))
    work = took["slow"][-1] if not rig.CONTROL else sum(took["slow"]) / 200
    return shared[-1] > max(3, 4 * apart[-1]), (
        f"messages to idle actors took up to {shared[-1]:.1f} s by that client ({sum(t > 1 for t in shared)} of 400 over 1 s), and {apart[-1]:.1f} s by another; "
        f"the 12 s of slow turns took {work:.0f} s; the nodes gave {count('overloaded')} sends 429, and {count('unavailable')} 503")


rig.main(__file__, case, ts=False, go={"sender": "sender.go"})
