#!/usr/bin/env python3
import os, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), "../limits_rig"))
import rig


def play(site):
    site.shown = ["host_mail_backlog_seconds", "host_turns_total", "host_mail_delivered_total"]
    site.light()
    fees = site.crowd(f"-workers {2 if rig.CONTROL else 48} -batch {100 if rig.CONTROL else 1000} -for 55s -accounts 10000")
    code, text = site.result(fees, 120)
    mail = site.lateness("mail")
    return code != 0 or "OPEN" in text or mail > 15, f"a quiet shipment's charge reached its own account {mail:.0f} s late; its sends waited {site.longest():.0f} s at most"


rig.main(play, memory="256MiB")
