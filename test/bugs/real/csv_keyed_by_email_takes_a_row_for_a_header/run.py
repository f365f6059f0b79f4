#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "upgrade_rig"))
from frame import *


def imported(old, new, key, text, actor):
    r = old if "--old" in sys.argv else new
    with Cluster(1) as c:
        c.found(r.program, r.command, "--shards", "2", "--replicas", "1")
        with open(f"{c.dir}/rows.csv", "w") as file:
            file.write(text)
        return *c.cli(r.command, "import", "customer", "contact", file.name, "--key-field=" + key, "--id=load"), c.state("customer/" + actor)["Contact"]


def import_rows(old, new):
    word = "mail" if CONTROL else "email"
    code, said, last = imported(old, new, "email", f"email,phone,prefers,fallback\na,1,post,none\nb,2,{word},phone\nc,3,post,none\n", "c")
    return last["Phone"] != "3", f"exit {code}: {said!r}"


main(__file__, ".", import_rows, commit="79a1140c")
