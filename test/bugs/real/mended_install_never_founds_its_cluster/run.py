#!/usr/bin/env python3
"""The first install names an image that does not exist, and `helm upgrade` mends the tag. The control installs the right one, and upgrades to the same."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from kube import *


def case(k):
    k.up(), k.make_keys()
    k.images["parcelwise:v1"] = [f"{k.bin}/parcelwise"]
    k.helm("install", f"image.tag={'v1' if CONTROL else 'typo'} --wait --timeout {60 if CONTROL else 10}s", check=False)
    done = k.helm("upgrade", "image.tag=v1")
    ready = until(lambda: k.all_ready("parcelwise:v1"), 45)
    return not ready, f"helm said {done.said.splitlines()[-3]!r}; the pods are {k.nodes()}, and the Jobs {k.sh('kubectl get jobs -o name').stdout.split()}"


main(case)
