#!/usr/bin/env python3
"""`restore --at` is given a scratch folder that is too small. Does it say so, or go on in memory?"""
import base64, os, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive_rig"))
from arig import *

LIMIT_MIB = 2048  # its store has a budget of 512 MiB, and each of --parallel 100


def case(c):
    c.found(1, "init", "--replicas", "1")
    place, scratch = f"{c.dir}/archive", f"{c.dir}/scratch"
    c.must("archive", "start", place, "--wait", "30s")
    for k in range(90):  # 2.1 GB of rows, which compress well
        c.send_many([(f"cell/e{k}-{i}", "op", "1", {"note": "a", "pad": base64.b64encode(os.urandom(1500)).decode() * 30}) for i in range(200)])
    time.sleep(5)
    c.kill(1)
    c.wipe(1)
    c.start(1)
    sh(f"mkdir {scratch} && mount -t tmpfs -o size={600 if CONTROL else 20}m scratch {scratch}")
    try:
        with open(f"{c.dir}/said", "w+") as out:
            p = subprocess.Popen([f"{c.bin}/keelhaul", "--url", "127.0.0.1:7701", "restore", place, "--at", "latest", "--nodes", "1", "--replicas", "1",
                                  "--parallel", "2", "--scratch", scratch], stdout=out, stderr=out)
            peak = 0
            while p.poll() is None:
                peak = max([peak] + [int(l.split()[1]) >> 10 for l in open(f"/proc/{p.pid}/status") if l.startswith("VmHWM")])
                if peak > LIMIT_MIB:
                    p.kill()  # as a container's limit would
                time.sleep(0.05)
            out.seek(0)
            last = out.read().splitlines()[-1]
    finally:
        subprocess.run(["umount", "-l", scratch])
    if peak > LIMIT_MIB:
        return True, f"with its scratch folder full, the command said nothing of that, and passed {LIMIT_MIB} MiB of memory; its last line was {last!r}"
    return False, f"it exited {p.returncode} with a peak of {peak} MiB: {last!r}"


if os.environ.get("REPRO_BIN") and not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))
main(case, own=True)
