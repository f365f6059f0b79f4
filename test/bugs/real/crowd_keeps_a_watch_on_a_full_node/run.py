#!/usr/bin/env python3
"""n1 has all the watchers that it takes, and n2 and n3 have none. Another program reaches only n1, and has 600 more watches, which keep trying. A TCP balancer gives
a client's first connections to n1, and all later ones to n2. The command, and then a Python client, watch an actor that has a turn, and have 20 s. With --control there is no such program."""
import http.client, random, resource, socket, subprocess, sys, threading, time

sys.dont_write_bytecode = True
sys.path[:0] = ["test/bugs", "clients/python/src"]
import keelhaul
from releases import CONTROL, Releases, main

URL = "http://127.0.0.1:7700"


def balance_to(n):
    rule = f"table ip b {{ chain o {{ type nat hook output priority -100; tcp dport 7700 redirect to :{7700 + n}; }}; }}"
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"table ip b\nflush table ip b\n{rule}\n")


def fill(c):
    watchers = []
    while True:
        watchers.append(socket.create_connection(("127.0.0.1", 7701)))
        watchers[-1].sendall(b"GET /v1/actors/shipment/w%d/watch HTTP/1.1\r\nHost: n1\r\n\r\n" % len(watchers))
        if b"too many watchers" in watchers[-1].recv(4096):
            break
    return watchers


def python():
    try:
        return next(keelhaul.Client(URL, timeout=20).actor("shipment", "box").watch(1)) and ""
    except keelhaul.Error as error:
        return f"{type(error).__name__}: {error}"


def command(bin):
    run = subprocess.run(["timeout", "20", f"{bin}/keelhaul", "--url", URL, "watch", "shipment/box", "--from", "1"], capture_output=True, text=True)
    return "" if run.stdout else "nothing in 20 s"


def crowd():
    def watch(key):
        conn = http.client.HTTPConnection("127.0.0.1", 7701)
        while True:
            try:
                conn.request("GET", f"/v1/actors/shipment/{key}/watch?from=1")
                conn.getresponse().read()
            except (OSError, http.client.HTTPException):  # as when the nodes are stopped at the end
                conn.close()
            time.sleep(random.uniform(1, 2))
    for i in range(0 if CONTROL else 600):
        threading.Thread(target=watch, args=[f"more{i}"], daemon=True).start()
        time.sleep(0.003)


def a_watch_meets_a_full_node(bin):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Releases(bin, "parcelwise", "--memory", "512MiB", "--advertise-url", URL) as c:
        assert c.bystander("box")
        watchers, ends = fill(c), {}
        balance_to(1)
        crowd()
        for name, watch in {"Go (the command)": lambda: command(bin), "Python": python}.items():
            balance_to(1)
            threading.Timer(0.5, balance_to, [2]).start()
            ends[name] = watch()
        return any(ends.values()), f"n1 has {max(len(watchers) - 1, 0)} watchers; " + "; ".join(f"{name}: {end or 'saw the turn'}" for name, end in ends.items())


main(__file__, {"parcelwise": ["app.go"]}, a_watch_meets_a_full_node)
