#!/usr/bin/env python3
"""An actor is erased, and its shard loses nothing. Its sender's shard is recovered, and the operator does as the pages say. Is it still erased?"""
import json, os, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "backup_rig"))
from rig import CONTROL, main, until  # with --control the erasures come only after the recovery's scan

APPLIED, PARKED = "passport-X4711", "passport-Y0815"


def play(c, secret, jammed):
    c.found(5)
    c.whole()
    time.sleep(3)
    order = "cell/order"
    behind, *lost = sorted(c.replicas(order))
    customer = next(a for i in range(200) if not c.replicas(a := f"cell/customer{i}") >= set(lost))
    bug = f"{c.dir}/bug"
    message = {"to": customer[5:], "mail": [{"tag": secret, "panic_if": bug}]}
    erase = lambda: c.must("erase", customer, "--id", "gdpr/1", "--yes")
    parked = lambda: c.pages_of("/v1/parked", "messages")
    places = lambda: [name for name, path in (("state", ""), ("history", "/history")) if secret in json.dumps(c.get(f"/v1/actors/{customer}{path}"))] + \
        ["feed"] * any(secret in line and json.loads(line)["key"] == customer[5:] for line in c.must("feed", "cell").splitlines())

    if jammed:
        open(bug, "w").close()
    c.kill(behind)
    c.send(order, "op", "book", message)
    assert until(parked if jammed else lambda: c.state(customer).get("tag"), 45), "the mail did not arrive"
    if not CONTROL:
        erase()
        assert not places() and not parked()
        if jammed:
            os.remove(bug)  # a deploy mends the handler
    c.lose(lost, behind)

    c.mail()  # the steps of docs/recovered-mail.md and docs/erasure.md
    time.sleep(3)
    if CONTROL:
        erase()
        if jammed:
            os.remove(bug)
    assert not c.send(order, "op", "book", message).get("duplicate"), "the turn was not lost"
    time.sleep(5)
    listed, repeats = c.mail(), parked()
    for m in repeats:
        c.must("parked", "skip", m["actor"], m["id"])
    c.must("mail", "release", "--history", listed["history"], "--yes")
    time.sleep(3)
    said = " ".join(erase().split())
    found = places()
    return bool(found), f"{len(listed['mail'])} listed, {len(repeats)} parked and skipped; the repeated erasure said {said!r}; the erased text is in: {found or 'nothing'}"


def case(c):
    a, b = play(c, APPLIED, False), play(c, PARKED, True)
    return a[0] or b[0], f"mail that had been applied: {a[1]}. Mail that had been parked: {b[1]}"


main(case, own=True)
