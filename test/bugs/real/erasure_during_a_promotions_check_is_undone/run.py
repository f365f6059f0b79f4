#!/usr/bin/env python3
"""An actor is erased on the running primary while promote --at checks the standby (in the control, before the command). Is the operator asked?"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "standby_rig"))
from rig import *


def case(w):
    place = f"{w.dir}/archive"
    a = w.region("a").init().archive(place)
    b = w.region("b").stand_by(place)
    a.send("cell/ann", "op", "1", {"tag": "12 Elm Street"})
    time.sleep(2.5)
    at = stamp()
    time.sleep(2)
    erase = lambda: a.insist("DELETE", "/v1/actors/cell/ann", None, {"Idempotency-Key": "e"})
    if CONTROL:
        erase(), time.sleep(2.5)
    for n in 2, 3:  # this stands for the minutes in which a real standby reads its bases
        b.process[n].send_signal(signal.SIGSTOP)
    promote = subprocess.Popen(b.command("promote", "--await-primary", "--at", at, "--wait", "60s"), env=b.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    w.others.append(promote)
    time.sleep(1.8)
    if not CONTROL:
        erase()
    time.sleep(1.4)
    for n in 2, 3:
        b.process[n].send_signal(signal.SIGCONT)
    said = promote.communicate()[0]
    if promote.returncode != 0:
        assert "--later-erasures" in said, said
        return False, said.strip().splitlines()[-1]
    lost, state = b.must("archive", "lost", place, "--at", at).strip(), b.state("cell/ann")
    assert "cell/ann" in lost, "the erasure did not reach the archive"
    return bool(state), f"promote exited 0 without asking; the successor serves {state}, and the archive has {lost}"


main(case)
