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


def joined(old, new, header):
    code, said, got = imported(old, new, "user", f"user,email,prefers\nd,d@x,post\n{'user,phone,email' if CONTROL else header}\ne,555,\n", "e")
    return got["Email"] == "555", f"exit {code}: {said!r}; e has {got}"


def only_the_key_is_shared(old, new): return joined(old, new, "user,phone,fallback")
def key_has_another_name(old, new): return joined(old, new, "login,prefers,email")


main(__file__, ".", only_the_key_is_shared, key_has_another_name, commit="79a1140c")
