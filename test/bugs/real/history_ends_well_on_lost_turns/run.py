#!/usr/bin/env python3
"""A client has read the first page of 2,000 turns when a forced recovery goes back to turn 10, and 40 new turns follow.
Does its history end with `expired`? With --control 2,000 new turns follow."""
import json, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path[:0] = ["test/bugs", "clients/python/src"]
import keelhaul
from releases import CONTROL, NODES, Releases, main


def short_new_past(bin):
    with Releases(bin, "app") as c:
        client = keelhaul.Client([f"http://127.0.0.1:{7700 + n}" for n in NODES], timeout=40)

        def add(prefix, count):
            for i in range(count):
                c.must("till/a", "add", f"{prefix}{i}")
        add("kept", 10)
        time.sleep(1)
        c.stop(3)
        c.until(lambda: c.call("till/a", "add", "lost")[0] == 200)
        add("lost", 1989)
        history = client.actor("till", "a").history()
        turns = [next(history)]
        c.stop(1), c.stop(2)
        c.start(3)
        time.sleep(12)
        subprocess.run([f"{bin}/keelhaul", "--url", "http://127.0.0.1:7703", "vouch"], capture_output=True)
        time.sleep(3)
        recover = [f"{bin}/keelhaul", "--url", "http://127.0.0.1:7703", "--json", "recover"]
        plan = json.loads(subprocess.check_output(recover))
        subprocess.check_output([*recover, "--confirm", plan["confirm"]])
        assert c.ready([3]), "the recovery failed"
        add("new", 2000 if CONTROL else 40)
        try:
            turns.extend(history)
        except keelhaul.Problem as e:
            return False, f"the history ended with {e}"
        now = list(client.actor("till", "a").history())
        replaced = sum(a.id != b.id for a, b in zip(turns, now))
        return replaced > 0, f"the history ended with no error after {len(turns)} turns, of which {replaced} have been replaced; the actor has {len(now)}"


main(__file__, {"app": ["main.go"]}, short_new_past)
