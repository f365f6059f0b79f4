#!/usr/bin/env python3
"""The chart is installed with Parcelwise in Python. The control points TMPDIR at the data volume."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from kube import *


def case(k):
    k.up(), k.make_keys()
    k.images["parcelwise:py"] = [f"{k.bin}/keelhaul-node"]
    worker = f"--worker=exec {k.bin}/venv/bin/python -B {os.getcwd()}/examples/parcelwise/python/parcelwise.py"
    k.helm("install", f"image.tag=py --set 'args={{{worker}}}'" + " --set 'env[0].name=TMPDIR,env[0].value=/data'" * CONTROL)
    ready = until(lambda: k.all_ready("parcelwise:py"), 40)
    if ready:
        answer = k.request(next(p for p in k.pods.values() if p["ready"]), "POST", "/v1/actors/shipment/box/customs_fee", {"account": "a", "cents": 5}, {"Idempotency-Key": "1"})
        return False, f"all pods are ready, and a send got {answer[0]}"
    starts = [p["starts"] for p in k.pods.values() if "init" not in p["name"]]
    return True, f"after 40 s no pod is ready; they were started {starts} times, and end with: {k.log('parcelwise-0').splitlines()[-1]!r}"


main(case, python=True)
