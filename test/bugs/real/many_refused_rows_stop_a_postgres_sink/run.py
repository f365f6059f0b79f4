#!/usr/bin/env python3
"""A table that is 2 ms away refuses half of a full page."""
import contextlib, socket, json, os, signal, subprocess, sys, threading, time, random

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connect_rig"))
from world import CONTROL, main, record, request, until


def link():
    """Adds 2 ms to each round trip."""
    def carry(a, b, delay):
        with contextlib.suppress(OSError):
            b.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := a.recv(1 << 22):
                time.sleep(delay)
                b.sendall(data)
        with contextlib.suppress(OSError):
            b.shutdown(socket.SHUT_RDWR)

    server = socket.create_server(("127.0.0.1", 5433))
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", 5432))
        for args in (near, far, 0.002), (far, near, 0):
            threading.Thread(target=carry, args=args, daemon=True).start()


def case(w):
    w.start_postgres()
    w.start_cluster()
    w.configure(f"sinks:\n- {{name: sql, types: [ledger], postgres: {{url: '{w.DATABASE}'}}}}")
    c = w.connector()
    assert until(c.ready)
    c.stop()
    assert w.sql("CREATE INDEX ON keelhaul.ledger (((state->>'note')::int))") == ""
    for b in range(12):
        sends = [dict(type="ledger", key=f"k{b}-{i}", message="note", id="1", body={"text": "7" if CONTROL or i % 2 else "7.5"}) for i in range(1000)]
        w.ask("POST", "/v1/batch", {"sends": sends})
    threading.Thread(target=link, daemon=True).start()
    w.configure(f"sinks:\n- {{name: sql, types: [ledger], postgres: {{url: '{w.DATABASE.replace('5432', '5433')}'}}}}")
    c.start()
    w.send("z", "note", {"text": "1"})
    count = lambda: w.sql("SELECT count(*) FROM keelhaul.ledger")
    sound = until(lambda: time.sleep(1) or count() != "0", 150)
    return not sound, f"the table has {count()} rows, and _refused {w.sql('SELECT count(*) FROM keelhaul._refused')}; /readyz says {c.says()[:300]!r}; the log ends {c.log()[-300:]!r}"


main(case)
