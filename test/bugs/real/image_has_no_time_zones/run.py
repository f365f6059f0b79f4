#!/usr/bin/env python3
"""A node runs in a root that holds only what deploy/Dockerfile puts there, and a handler looks up a time zone. With --control the root has the zones."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "frame_rig"))
from frame import *

import re, shutil

DOCKERFILE = re.sub(r"(?m)^#.*", "", open("deploy/Dockerfile").read())
TAGS = ["-tags", "timetzdata"] if "timetzdata" in DOCKERFILE + open("Makefile").read() else []


def case(dir):
    os.mkdir(f"{dir}/proc")
    os.makedirs(dir + FLAGS[-1])  # the --run-dir
    shutil.copy(f"{BIN}/own", dir)
    image = DOCKERFILE.rpartition("FROM ")[2]
    if CONTROL or "zoneinfo" in image or not image.startswith("scratch"):
        shutil.copytree("/usr/share/zoneinfo", f"{dir}/usr/share/zoneinfo", symlinks=True)
    inside = ["unshare", "--mount", "sh", "-ec", 'mount -t proc proc "$0/proc"; mount -t tmpfs pages "$0$1"; shift; exec chroot "$0" "$@"', dir, FLAGS[-1]]
    with process(*inside, *serve("/own", "/data"), "--insecure", "--join", "127.0.0.1:8410", env={"PATH": ENV["PATH"] + ":/usr/sbin"}):
        found()
        zones = ["Europe/Lisbon", "America/Chicago", "Asia/Singapore"]
        answers = [request(7701, "POST", "/v1/actors/depot/d/open", {"Zone": zone}, zone) for zone in zones]
    bad = [f"{status} {answer.get('detail')}" for status, answer in answers if status != 200]
    return len(bad), len(zones), "messages that failed for a time zone", "; ".join(bad) or "all zones are known"


main(__file__, case, own=True, build=["-trimpath", *TAGS])
