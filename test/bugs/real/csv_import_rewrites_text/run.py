#!/usr/bin/env python3
"""Does a cell's text reach the handler as the file has it, or else is its line refused?"""
import json, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "backup_rig"))
from rig import CONTROL, main  # with --control the break is LF alone, and the emoji is whole

ADDRESS = "Quay 7\nRotterdam" if CONTROL else "Quay 7\r\nRotterdam"
CUT = "ok \U0001f600" if CONTROL else "ok \ud83d"


def case(c):
    c.found(1)
    bug, seen = False, []
    for key, text, encoding in ("a", ADDRESS, "utf-8"), ("b", CUT, "utf-16"):
        with open(f"{c.dir}/{key}.csv", "wb") as file:
            file.write(f'box,event,tag\r\n{key},1,"{text}"\r\n'.encode(encoding, "surrogatepass"))
        done = c.cli("import", "cell", "op", file.name, "--key-field=box", "--id-field=event", "--ignore=box,event", "--as=tag=text")
        got = c.state(f"cell/{key}").get("tag")
        status, again = c.request("POST", f"/v1/actors/cell/{key}/op", {"tag": text}, {"Idempotency-Key": "1"})
        bug = bug or done.returncode == 0 and got != text
        seen.append(f"{text!a} was imported as {got!a} with exit {done.returncode}, and the same event by HTTP got {status} {again.get('code', '')}")
    return bug, "; ".join(seen)


main(case, own=True)
