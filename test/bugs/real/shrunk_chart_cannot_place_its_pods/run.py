#!/usr/bin/env python3
"""Nine pods in three zones are shrunk to six as deploy/README.md says. Then the pod of a deploy or an eviction is replaced. Does it come back?

Which pods share a zone is left to the scheduler. The install is repeated until the first six are uneven, or in the control even."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from kube import *


def case(k):
    k.up(machines=4), k.make_keys()
    apply = "helm template parcelwise deploy/helm/keelhaul --kube-version 1.35.0 --set init.enabled=false,replicas=%d --set-string image.tag=v1 | kubectl apply -f -"
    for installs in range(1, 16):
        k.sh(apply % 9)
        assert until(lambda: len(k.pods) == 9, 40), k.nodes()
        zone = {int(p["name"].split("-")[1]): p["zone"] for p in k.pods.values()}
        kept = [zone[n] for n in range(6)]
        if (max(map(kept.count, "abc")) == 2) == CONTROL:
            break
        k.sh("kubectl delete statefulset parcelwise --cascade=foreground && kubectl delete pvc --all && kubectl delete pv --all")
        k.add_machines(4)
    else:
        raise RuntimeError(f"the scheduler always gave {kept}")
    k.images["parcelwise:v1"] = [f"{k.bin}/parcelwise"]
    first = next(p for p in k.pods.values() if p["name"] == "parcelwise-0")
    cli = f"{k.bin}/keelhaul --url https://{first['ip']}:7700 --ca {k.dir}/keys/ca.crt --token-file {k.dir}/keys/admin.token"
    k.sh(f"{cli} init --nodes 9")
    assert until(lambda: k.all_ready("parcelwise:v1", 9), 60), k.nodes()
    for n in 8, 7, 6:
        k.sh(f"{cli} node drain parcelwise-{n} && {cli} node remove parcelwise-{n}")
    k.sh(apply % 6)
    assert until(lambda: k.all_ready("parcelwise:v1", 6), 60), k.nodes()
    victim = max(range(6), key=lambda n: (kept.count(zone[n]), n))
    k.sh(f"kubectl delete pod parcelwise-{victim}")
    back = until(lambda: k.all_ready("parcelwise:v1", 6), 40)
    why = k.sh(f"kubectl get pod parcelwise-{victim} -o jsonpath='{{.status.phase}} {{.status.conditions[0].message}}'").said
    return not back, f"install {installs} put the nine in zones {''.join(zone[n] for n in range(9))}; after the shrinking, the replaced parcelwise-{victim} is {why[:230]}"


main(case)
