#!/usr/bin/env python3
"""The cluster is held at version 11, and the nightly job has a command from before that. Does a restore of its backup keep the record of schemas?"""
import json, os, subprocess, sys, time

sys.dont_write_bytecode = True
RIG = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "upgrade_rig")
sys.path.insert(0, RIG)
from frame import CONTROL, Cluster, main, until  # with --control the job has the new command


def restore(old, new):
    with Cluster(1) as c:
        with open(f"{c.dir}/main.go", "w") as source:  # a release that has lost the state's field Pad
            source.write(open(f"{RIG}/box/main.go").read().replace("\tPad                                              string\n", "").replace("s.Pad = m.Pad", ""))
        subprocess.run(["go", "build", "-trimpath", "-buildvcs=false", "-o", f"{c.dir}/bad", source.name], env=dict(os.environ, CGO_ENABLED="0"), check=True)
        c.found(new.program, new.command, KEELHAUL_CLUSTER_VERSION="11")
        c.apply("box/a", "op", "1", {"Do": "pad", "Pad": "kept"})
        code, said = c.cli(new.command if CONTROL else old.command, "backup", f"{c.dir}/backup")
        if code:
            return False, f"the backup was refused: {said}"
        c.must(new.command, "backup", "verify", f"{c.dir}/backup")
        recorded = "schemas" in json.load(open(f"{c.dir}/backup/manifest.json"))["backup"]
        c.stop(), c.empty()
        c.start(f"{c.dir}/bad")
        c.alive()
        try:
            code, _ = c.cli(new.command, "restore", f"{c.dir}/backup", "--nodes", "1", "--wait", "15s", timeout=25)
        except subprocess.TimeoutExpired:
            code = "none"
        if until(lambda: not c.up(), 12):
            return False, f"the release was refused: {c.log(1).strip().splitlines()[-1][:200]}"
        status, answer = c.get("/v1/actors/box/a", seconds=3)
        return True, f"the manifest has {'the' if recorded else 'no'} schemas; restore exited {code} on a release that has lost a field, and a read gets {status}: {answer.get('detail', answer)}"


main(__file__, f"{RIG}/box", restore)
