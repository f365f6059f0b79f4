"""The nodes of operator_rig, with the program in this folder."""
import os, sys
sys.dont_write_bytecode = True
_here = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(_here, "../operator_rig"))
import nodes
from nodes import *
nodes.HERE = _here


def send(c, key, message, id, body):
    assert until(lambda: c.some().ask("POST", f"/v1/actors/cell/{key}/{message}", body, id)[0] == 200, 30), f"{message} was not taken"


def seen(c, key):
    return c.some().ask("GET", f"/v1/actors/cell/{key}")[1].get("state", {}).get("Seen") or []


def books(c):
    """The requests that have reached the service, each as its time and its name."""
    path = f"{c.dir}/books"
    return [(int(line.split()[0]) / 1000, line.split()[1]) for line in open(path)] if os.path.exists(path) else []
