#!/usr/bin/env python3
"""All disks go back to a snapshot, and serve without their mount. Each disk is then replaced in turn (not in the control), and the mount returns."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path[:0] = [os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "standby_rig"), "test/bugs/real/standby_rig"]
from rig import *


def go_back(w, a, place):
    a.send("cell/acme", "op", "0", {"count": "first"})
    time.sleep(2), a.kill_all(signal.SIGTERM)
    for n in a.nodes:
        subprocess.check_call(["cp", "-a", a.data(n), f"{w.dir}/copy{n}"])
    a.start_all()
    a.send("cell/acme", "op", "1", {"count": "second"})
    now = stamp()
    assert until(lambda: json.loads(a.must("archive", "status", place, "--json"))["newest_cut"]["from"][:19] > now[:19], 40, 0.5), "the turn did not reach the archive"
    a.kill_all(signal.SIGTERM)
    for n in a.nodes:
        a.wipe(n), os.rename(f"{w.dir}/copy{n}", a.data(n))
    shutil.rmtree(w.pages), os.mkdir(w.pages)  # a reboot


def judge(a):
    time.sleep(20)
    status, read = a.request("GET", "/v1/actors/cell/acme")
    if status != 200 or "second" in read["state"]["counts"]:
        return False, f"a read gets {status}: {read}"
    sent, doctor = a.send("cell/acme", "op", "2", {"count": "third"}), a.cli("doctor")
    why = [line.strip() for line in doctor.said.splitlines() if "leader says" in line]
    return True, f"20 s on, a read lacks the archived turn: {read}; a send gets {sent}; doctor exits {doctor.returncode}: {why}"



def case(w):
    os.mkdir(f"{w.dir}/share"), os.symlink(f"{w.dir}/share", f"{w.dir}/mount")
    place = f"{w.dir}/mount/archive"
    a = w.region("a").init().archive(place)
    a.must("set", "disks-never-restored", "true")  # or they would wait for their archive
    go_back(w, a, place)
    os.remove(f"{w.dir}/mount")
    a.start_all(), a.ready()
    a.send_many([(f"cell/c{k % 200}", "op", f"id{k}", {"count": "n"}) for k in range(6000)], size=50)
    for n in () if CONTROL else a.nodes:
        a.kill(n, signal.SIGTERM), a.wipe(n), a.start(n)
        time.sleep(3)
        assert until(lambda: a.request("GET", "/readyz?caught_up=true", n=n)[0] == 200 and a.cli("status", "--check").returncode == 0, 30, 0.5), a.cli("status").said
    os.symlink(f"{w.dir}/share", f"{w.dir}/mount")
    time.sleep(15)
    shows, seen = judge(a)
    broken = sum(a.log(n).count("cannot go on with a shard's log") for n in a.nodes)
    age = a.cli("archive", "status", place, "--check").returncode, [l for l in a.must("archive", "status", place).splitlines() if l.startswith("Newest cut")]
    return shows, f"{seen}; {broken} logs were begun anew; the archive's check gives {age}"


main(case)
