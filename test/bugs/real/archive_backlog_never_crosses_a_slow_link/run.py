#!/usr/bin/env python3
"""The link to the bucket has many times the room that the load needs. After one backlog, do the cuts come back?"""
import base64, os, subprocess, sys, time
from datetime import datetime

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive_rig"))
from arig import *

MBIT, PLACE, WAIT = 2, "s3://west/archive", 120


def sent():
    return int(subprocess.check_output("tc -s class show dev lo classid 1:2", shell=True, text=True).split("Sent ")[1].split()[0])


def case(c):
    with S3(c):
        sh(f"ip link set lo mtu 9000 && tc qdisc add dev lo root handle 1: htb r2q 1000 && tc class add dev lo parent 1: classid 1:2 htb rate {MBIT}mbit quantum 9000 && "
           f"tc qdisc add dev lo parent 1:2 pfifo limit 30 && tc filter add dev lo parent 1: protocol ip u32 match ip dst {S3_IP} match ip dport {S3_PORT} 0xffff flowid 1:2")
        c.found(3)
        c.whole()
        c.must("archive", "start", PLACE, "--wait", "30s")
        assert cut_record(c, PLACE), "no first cut"
        # 150 messages of 50 KB for one actor, which compress to 6 MB, and so need 25 s of the link. The control spreads them over 60 s.
        for i in range(150):
            c.send("cell/one", "op", f"id-{i}", {"count": "scans", "pad": base64.b64encode(os.urandom(37500)).decode()})
            time.sleep(0.4 * CONTROL)
        ended, bytes_before = time.time(), sent()

        def caught_up():
            since = status(c, PLACE).get("newest_cut", {}).get("from")
            return since and datetime.fromisoformat(since).timestamp() > ended
        if until(caught_up, WAIT, 2):
            return False, f"a cut with all the messages came {time.time() - ended:.0f} s after the last"
        carried = (sent() - bytes_before) / 1e6
        return True, (f"the cluster has been idle for {WAIT} s, in which the link of {MBIT} Mbit/s carried {carried:.0f} MB to the bucket, and there is still no cut "
                      f"with the burst, which is 6 MB: {said(c.cli('archive', 'status', PLACE))!r}")


main(case, own=True)
