#!/usr/bin/env python3
"""A backup runs under a role, past the end of that role's first credentials. The machine's clock is 1 s behind the store's."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from cloud import *


def case(w):
    cloud, a = Cloud(w), unstarted(w, "a")
    cloud.by_role(a)
    a.start_all(), a.init()
    a.send_many([(f"cell/c{i}", "op", "1", {"note": "n", "pad": os.urandom(500).hex()}) for i in range(3000)])
    cloud.upload_seconds, cloud.ahead = 1.5, 1
    cloud.life = 3600 if CONTROL else 6  # in place of the usual hour
    failures = []
    for i in range(4):
        done = a.cli("backup", f"s3://west/backup{i}", "--parallel", "4")
        failures += [done.said.splitlines()[-1]] * (done.returncode != 0)
    return bool(failures), f"{len(failures)} of 4 backups failed, with {cloud.issued} sets of credentials issued {failures[:1]}"


main(case)
