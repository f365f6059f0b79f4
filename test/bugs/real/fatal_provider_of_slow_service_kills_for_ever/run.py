#!/usr/bin/env python3
"""A service answers with a page that its provider dies of, after $LATENCY seconds. In the control the answer is sound."""
import json, os, sys, threading, time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from cluster import Cluster
from releases import CONTROL, NODES, Releases, main

LATENCY = float(os.environ.get("LATENCY", 4))


class Service(BaseHTTPRequestHandler):
    def do_GET(self):
        time.sleep(LATENCY)
        try:
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + (b'"receipt"' if CONTROL else b"<html>Down for maintenance</html>"))
        except OSError:
            pass


def watch(c, seconds, actor, message):
    """Restarts what exits, as systemd would. Returns when nodes died, and the share of unrelated sends that were answered."""
    began, deaths, answers = time.time(), [], []
    while (now := time.time() - began) < seconds:
        for n in NODES:
            if c.process[n].poll() is not None:
                deaths.append(round(now))
                Cluster.start(c, n)
        i = len(answers)
        answers.append(c.send(i % 3 + 1, f"{actor}/b{i}", message, "1", ms=500) == 200)
        time.sleep(0.2)
    return deaths, sum(answers) / len(answers)


def fatal_answers(bin):
    ThreadingHTTPServer.request_queue_size = 1024
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 9000), Service).serve_forever, daemon=True).start()
    with Releases(bin, "pay") as c:
        for i in range(240):
            c.must(f"account/a{i}", "pay", "1", {"AfterMs": 3000 + 500 * i})
        deaths, share = watch(c, 120, "account", "look")
        # Each node may have a request under way before the first answer comes. None should die twice.
        return len(deaths) > len(NODES), f"{len(deaths)} deaths in 120 s, at {deaths}; {share:.0%} of unrelated sends were answered"


main(__file__, {"pay": ["main.go"]}, fatal_answers)
