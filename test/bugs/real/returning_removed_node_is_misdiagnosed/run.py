#!/usr/bin/env python3
"""A fourth node is drained, removed and stopped, and then started on its old folder, as a StatefulSet does after a scale-in and a scale-out.
Do its log and doctor say that it was removed? With --control its folder is emptied."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "frame_rig"))
from frame import *

import shutil


def case(dir):
    fourth = [*serve(f"{BIN}/parcelwise", f"{dir}/n4", 4), "--insecure", "--machine", "m4", "--join", "127.0.0.1:8410"]
    with Cluster(BIN, "parcelwise", *FLAGS) as c:
        with process(*fourth) as p:
            assert c.ready([4]) and c.until(lambda: c.cli("node", "drain", "n4") == 0, 60) and c.cli("node", "remove", "n4") == 0
            time.sleep(3)
            p.terminate()
            p.wait()
        if CONTROL:
            shutil.rmtree(f"{dir}/n4")
        with process(*fourth, log=f"{dir}/log"):
            if c.until(lambda: c.get(4, "/readyz")[0] == 200, 20):
                return 0, 3, "reports that hide the cause", "the node is a member again"
            said = {"its log": open(f"{dir}/log").read(), "doctor at a member": cli("--url", "127.0.0.1:7701", "doctor").stdout,
                    "doctor at the node": cli("--url", "127.0.0.1:7704", "doctor").stdout}
    bad = [who for who, text in said.items() if "removed" not in text]
    return len(bad), 3, "reports that hide the cause", f"no word of the removal in {bad}. A member's doctor: {' '.join(said['doctor at a member'].splitlines()[:2])}"


main(__file__, case)
