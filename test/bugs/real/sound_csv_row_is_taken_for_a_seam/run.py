#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "upgrade_rig"))
from frame import *


def imported(old, new, text, key):
    r = old if "--old" in sys.argv else new
    with Cluster(1) as c:
        c.found(r.program, r.command, "--shards", "2", "--replicas", "1")
        with open(f"{c.dir}/rows.csv", "w") as file:
            file.write(text.replace("phone", "pigeon") if CONTROL else text)
        code, said = c.cli(r.command, "import", "customer", "contact", file.name, f"--key-field={key}", "--id=load")
        return code != 0 or "3 applied" not in said, f"exit {code}: {said[:160]!r}"


def values_that_name_fields(*r): return imported(*r, "user,prefers,fallback\nann,post,\nbob,email,phone\ncy,post,\n", "user")
def list_in_a_cell(*r): return imported(*r, "email,prefers\na@x,post\nb@x,post|email|phone\nc@x,post\n", "email")
def quoted_prose(*r): return imported(*r, 'email;prefers\na@x;post\nb@x;"post, email, phone"\nc@x;post\n', "email")


main(__file__, ".", values_that_name_fields, list_in_a_cell, quoted_prose, commit="79a1140c")
