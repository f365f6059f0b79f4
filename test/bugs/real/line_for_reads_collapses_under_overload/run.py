#!/usr/bin/env python3
import os, signal, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), "../limits_rig"))
import rig


COLD = "--distribution uniform --keys 10 --stored 3000000 --cold 100 --via batch"


def answered(site):
    return sum(count for n in site.nodes for name, count in site.metrics(n).items() if name.startswith("keelhaul_http_sends_total") and ('"applied"' in name or '"duplicate"' in name))


def rate(site, seconds):
    """Sends a second that get 200."""
    before, began = answered(site), time.time()
    time.sleep(seconds)
    return (answered(site) - before) / (time.time() - began)


def play(site):
    site.shown = ["host_queued_bytes", "go_goroutines"]
    assert site.result(site.bench("preload --stored 3000000"), show=False)[0] == 0
    site.stop(*site.nodes, how=signal.SIGTERM)
    for n in site.nodes:
        site.start(n)
    assert site.until(lambda: site.cli("status", "--check")[0] == 0, 60)
    site.light()
    time.sleep(10)
    site.keep_cold(6)
    site.cap(iops=100, ways=["read"])

    few = site.bench(f"--duration 13s --window 100 {COLD}")
    time.sleep(5)
    usual = rate(site, 10)
    assert site.result(few, 60, show=False)[0] == 0

    since = site.now()
    many = site.bench(f"--duration 43s {'--window 100' if rig.CONTROL else '--flood --no-retry --rate 2000'} {COLD}")
    time.sleep(10)
    kept = rate(site, 35)
    send, timer, mail = site.longest(since), site.lateness("timer", since), site.lateness("mail", since)
    site.cap()
    code, _ = site.result(many, 60, show=False)
    return code != 0 or kept < usual / 2 or max(timer, mail) > 15, (
        f"{usual:.0f} sends a second got 200, and then {kept:.0f}; quiet actors' sends waited {send:.0f} s, their timers {timer:.0f} s and their mail {mail:.0f} s")


rig.main(play, volume="3G")
