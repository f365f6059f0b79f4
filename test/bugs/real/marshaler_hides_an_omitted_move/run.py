#!/usr/bin/env python3
"""A Migrate replaces "left" by "spent", both omitempty, in a state whose MarshalJSON adds a member. A Go client of the release before reads it."""
import os, signal, subprocess, sys

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [os.path.join(HERE, "..", "connect_rig"), "test/bugs/real/connect_rig"]
from world import CONTROL, main, request, until


def case(w):
    os.mkdir(own := f"{w.dir}/bin")
    os.symlink(f"{w.bin}/keelhaul", f"{own}/keelhaul")
    sources = [f"{HERE}/app.go"] + [f"{HERE}/marshal.go"] * (not CONTROL)
    subprocess.check_call(["go", "build", "-trimpath", "-o", f"{own}/app", *sources], env=dict(os.environ, CGO_ENABLED="0"))
    w.bin = own
    w.start_cluster(1)
    w.ask("POST", "/v1/actors/card/k/spend", dict(id="1", cents=0))
    read = lambda: subprocess.check_output([f"{w.bin}/app", "read", "k"], text=True, timeout=30)
    before = read()
    w.stop_node(1, signal.SIGTERM)
    w.start_node(1, "2")
    assert until(lambda: request(7701, "GET", "/readyz")[0] == 200)
    after = read()
    return after != before and after.endswith("<nil>"), f"before the deploy {before}; after it {after}"


main(case)
