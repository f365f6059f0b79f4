#!/usr/bin/env python3
"""A build whose first pod never gets ready is withdrawn with `helm rollback`, with the feature gate that Kubernetes 1.35.0 to 1.35.3 have on. The control has it off."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from kube import *


def case(k):
    k.up(f"MaxUnavailableStatefulSet={str(not CONTROL).lower()}"), k.make_keys()
    k.images["parcelwise:v1"], k.images["parcelwise:v2"] = [f"{k.bin}/parcelwise"], ["false"]
    k.helm("install", "image.tag=v1 --wait --timeout 80s")
    assert k.all_ready("parcelwise:v1"), k.nodes()
    k.sh("kubectl delete secret parcelwise-admin")
    time.sleep(16)
    k.helm("upgrade", "image.tag=v2")
    assert until(lambda: k.nodes().get("parcelwise-2") == ("parcelwise:v2", False), 40), k.nodes()
    time.sleep(5)
    done = k.sh("helm rollback parcelwise")
    back = until(lambda: k.all_ready("parcelwise:v1"), 45)
    return not back, f"helm said {done.said!r}, and then the pods are {k.nodes()}; the Jobs are {k.sh('kubectl get jobs -o name').said.split()}"


main(case)
