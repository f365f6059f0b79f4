#!/usr/bin/env python3
"""The archive's shared folder is read-only on one node for a minute. Does the archive go on once that is mended?"""
import base64, os, subprocess, sys, time
from datetime import datetime

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive_rig"))
from arig import *

ROOM_MB = 100


def case(c):
    share, mount = f"{c.dir}/share", f"{c.dir}/mnt"
    sh(f"mkdir {share} {mount} && mount -t tmpfs -o size={ROOM_MB}m share {share}")
    try:
        # Each node has the share mounted in a mount namespace of its own, as it would on its own machine.
        with open(f"{c.dir}/node", "w") as f:
            f.write(f"#!/bin/sh\nexec unshare --mount sh -c 'mount --bind {share} {mount} && exec {c.bin}/app \"$@\"' - \"$@\"\n")
        os.chmod(f"{c.dir}/node", 0o755)
        c.program = os.path.relpath(f"{c.dir}/node", c.bin)
        c.found(3)
        c.whole()
        c.must("archive", "start", f"{mount}/archive", "--wait", "30s")
        place = f"{share}/archive"  # the same, as this machine has it
        leader = recorder(c)
        victim = leader % 3 + 1 if CONTROL else leader
        remount = f"nsenter --mount --target {c.process[victim].pid} mount -o remount,bind,%s {mount}"
        assert until(lambda: subprocess.run(remount % "ro", shell=True).returncode == 0, 5)
        began, sent = time.time(), 0
        while time.time() < began + 60:  # 200 KB a second
            c.send_many([(f"cell/c{random.randrange(1000)}", "op", os.urandom(8).hex(), {"count": "scans", "pad": base64.b64encode(os.urandom(3000)).decode()}) for _ in range(10)])
            sent += 40_000
            time.sleep(0.2)
        sh(remount % "rw")
        mended = time.time()
        resumed = until(lambda: datetime.fromisoformat(status(c, place)["newest_cut"]["from"]).timestamp() > mended, 30, 1)
        used = int(subprocess.check_output(["du", "-sm", share]).split()[0])
        seen = f"{sent / 1e6:.0f} MB of messages took {used} of the folder's {ROOM_MB} MiB"
        if resumed:
            return False, seen + ", and the cuts resumed"
        files = subprocess.check_output(f"ls {place}/segments/000000/000 | cut -c1-3 | uniq -c | sort -n | tail -1", shell=True, text=True).split()
        return True, (f"{seen}, with {files[0]} segments for record {int(files[1])}. There is no cut 30 s after the mount was mended, and `archive prune` says: "
                      f"{said(c.cli('archive', 'prune', place))!r}")
    finally:
        subprocess.run(["umount", "-l", share])


if os.environ.get("REPRO_BIN") and not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))
main(case, own=True)
