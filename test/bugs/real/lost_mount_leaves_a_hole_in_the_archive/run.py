#!/usr/bin/env python3
"""The archive is in a shared folder. One node loses that mount for three seconds, and has it again. Can later cuts be restored?"""
import os, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive_rig"))
from arig import *

AWAY = 3


def case(c):
    share, mount = f"{c.dir}/share", f"{c.dir}/mnt"
    os.mkdir(share), os.mkdir(mount)
    # Each node has the share mounted in a mount namespace of its own, as it would on its own machine.
    with open(f"{c.dir}/node", "w") as f:
        f.write(f"#!/bin/sh\nexec unshare --mount sh -c 'mount --bind {share} {mount} && exec {c.bin}/parcelwise \"$@\"' - \"$@\"\n")
    os.chmod(f"{c.dir}/node", 0o755)
    c.program = os.path.relpath(f"{c.dir}/node", c.bin)
    c.found(3)
    c.whole()
    c.must("archive", "start", f"{mount}/archive", "--wait", "30s")
    place = f"{share}/archive"  # the same, as this machine has it
    with Fees(c) as fees:
        time.sleep(3)
        leader = recorder(c)
        victim = next(n for n in c.nodes if n != leader and any(
            c.get(f"/v1/actors/shipment/box-{k}/placement")["host"] == f"n{n}" for k in range(50)))
        inside = f"nsenter --mount --target {c.process[victim].pid}"
        if not CONTROL:
            sh(f"{inside} umount -l {mount}")
        time.sleep(AWAY)
        if not CONTROL:
            sh(f"{inside} mount --bind {share} {mount}")
        time.sleep(30)
    time.sleep(3)
    check, doctor = c.cli("archive", "status", place, "--check"), c.cli("doctor")
    warned = check.returncode != 0 or "archive_behind" in c.cli("doctor", "--json").stdout
    for n in c.nodes:
        c.kill(n)
        c.wipe(n)
    for n in c.nodes:
        c.start(n)
    restore = c.cli("restore", place, "--nodes", "3", "--at", "latest")
    if restore.returncode == 0:
        assert c.ready()
        whole = until(lambda: charges(c) == len(fees.acked))
        return not whole and not warned, f"the restored cluster has {charges(c)} of {len(fees.acked)} charges"
    return not warned, (f"33 s after n{victim} had its mount back, `archive status --check` exited {check.returncode} ({said(check)!r}), "
                        f"`doctor` exited {doctor.returncode}, and `restore --at latest` failed: {said(restore)!r}")


main(case)
