#!/usr/bin/env python3
"""100 timers are parked, since their handler ended the process. The program takes 1 s to start. One node is restarted in good order.
Do other actors' sound timers for that handler fire within 15 s? With --control the parked ones are skipped first."""
import signal, sys, threading, time

sys.dont_write_bytecode = True
sys.path[:0] = ["test/bugs"]
from releases import CONTROL, Releases, main

COUNT = 100


def parked_crashes(bin):
    with Releases(bin, "app") as c:
        def parked():
            found, after = [], ""
            while after is not None:
                page = c.ask("GET", f"/v1/parked?after={after}")[1]
                found, after = found + page.get("messages", []), page.get("next")
            return found

        c.call("till/first", "arm", "1", {"Fatal": True}, 2)
        for _ in range(30):
            c.supervise(1)
            if len(c.up()) == 3 and c.get(1, "/readyz")[0] == 200 and parked():
                break
        for i in range(COUNT):
            c.must(f"till/k{i}", "arm", "1", {"Fatal": True})
        assert c.until(lambda: len(parked()) > COUNT, 90), "not all were parked"
        for p in parked() if CONTROL else []:
            assert c.ask("POST", "/v1/parked/skip", {"actor": p["actor"], "id": p["id"]})[0] == 200
        c.stop(1, signal.SIGTERM)
        c.start(1)
        late = []

        def probe(actor):
            c.must(actor, "arm", "1", {"Fatal": False})
            began = time.time()
            c.until(lambda: c.state(actor)["Fired"], 90)
            late.append(time.time() - began)
        probes = [threading.Thread(target=probe, args=(f"till/p{i}",)) for i in range(60)]
        for p in probes:
            p.start()
            time.sleep(0.2)
        [p.join() for p in probes]
        assert len(c.up()) == 3 and len(late) == len(probes)
        return max(late) > 15, f"with all nodes up, {sum(s > 15 for s in late)} of {len(late)} sound timers were over 15 s late; the worst {max(late):.1f} s"


main(__file__, {"app": ["main.go"]}, parked_crashes)
