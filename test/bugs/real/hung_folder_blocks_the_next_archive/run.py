#!/usr/bin/env python3
"""The archive's shared folder hangs. The operator stops the archive, and starts one in a sound place. Does that get cuts?"""
import os, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive_rig"))
from arig import *

WAIT = 75


def case(c):
    share, other = f"{c.dir}/share", f"{c.dir}/other"
    sh(f"mkdir {share} && truncate -s 64M {share}.img && mkfs.ext4 -q {share}.img && mount -o loop {share}.img {share}")
    try:
        c.found(3)
        c.whole()
        c.must("archive", "start", f"{share}/archive", "--wait", "30s")
        with Fees(c) as fees:
            time.sleep(3)
            if not CONTROL:
                sh(f"fsfreeze --freeze {share}")  # writes now wait, as on a hard NFS mount whose server has gone
            time.sleep(20)
            c.must("archive", "stop")
            started = said(c.cli("archive", "start", other))
            if until(lambda: cut_record(c, other), WAIT, 1):
                return False, "the archive in the new place has a cut"
            doctor = [f for f in json.loads(c.cli("doctor", "--json").stdout)["findings"] if f["check"].startswith("archive")]
            return True, (f"{WAIT + 10} s after `archive stop` and `archive start` in a sound place, that has no cut, while the cluster has taken {len(fees.acked)} fees. "
                          f"`archive status`: {said(c.cli('archive', 'status', other))!r}. `doctor`: {[f['problem'] + ' ' + f['advice'] for f in doctor]}")
    finally:
        subprocess.run(f"fsfreeze --unfreeze {share} 2>/dev/null; umount -l {share}", shell=True)


if os.environ.get("REPRO_BIN") and not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))
main(case)
