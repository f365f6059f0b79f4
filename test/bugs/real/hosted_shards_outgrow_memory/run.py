#!/usr/bin/env python3
import os, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), "../limits_rig"))
import rig


def play(site):
    site.shown = ["host_shards", "go_goroutines", "go_memstats_stack_inuse_bytes"]
    site.light()
    site.bench("--duration 70s --distribution uniform --keys 200000 --random-ids --patience 5m")
    site.crowd("-workers 48 -batch 1000 -for 70s -accounts 10000")
    time.sleep(15)
    site.crowd("-workers 1000 -for 55s -watch account/mail-1/watch")
    site.bench("--duration 55s --distribution uniform --keys 200000 --random-ids --via http --connections 1000 --patience 5m")
    time.sleep(40)
    return site.peak[1] > 256 or bool(site.exits), f"the node's resident memory reached {site.peak[1]} MiB, with --memory 256MiB"


rig.main(play, nodes=1, memory="256MiB", init=("--replicas", "1", *([] if rig.CONTROL else ["--shards", "1024"])))
