#!/usr/bin/env python3
"""Nodes have --memory 256MiB. A Go client asks 100 actors one question each, whose reply is 7 MB. With --control it is 1 MB."""
import os, subprocess, sys

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from releases import CONTROL, NODES, Releases, main


def a_hundred_questions(bin):
    with Releases(bin, "app", "--memory", "256MiB") as c:
        subprocess.run([f"{bin}/app", "ask", os.environ.get("BYTES", "1000000" if CONTROL else "7000000"), *(f"http://127.0.0.1:{7700 + n}" for n in NODES)], check=True)
        peaks = [c.memory(n) for n in NODES]
        return max(peaks) > 256, f"the nodes' resident memory peaked at {peaks} MiB, of 256"


main(__file__, {"app": ["app.go"]}, a_hundred_questions)
