#!/usr/bin/env python3
"""A receiver has two processes and one database. One is paused, with the sink's reset in its socket. With --control it is paused after the reset, with a page."""
import os, sys
sys.dont_write_bytecode = True
ME = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(ME, "..", "ledger_rig"))
import more
from more import *

# It does as docs/connect.md says: it drops positions that it has seen, and deletes everything at "reset". Each request is one transaction.
RECEIVER = """
import http.server, json, sqlite3, sys
db = sqlite3.connect(sys.argv[1], timeout=30)
db.execute("CREATE TABLE IF NOT EXISTS actor (key PRIMARY KEY, position, state)")
db.execute("CREATE TABLE IF NOT EXISTS copy (n)")
class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        page = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        with db:
            db.execute("BEGIN IMMEDIATE")
            high = db.execute("SELECT coalesce(max(n), 0) FROM copy").fetchone()[0]
            if page.get("copy", 0) < high:
                self.send_response(409)
                return self.end_headers()
            db.execute("INSERT INTO copy VALUES (?)", (page.get("copy", 0),))
            if page.get("reset") and page.get("copy", 0) > high:
                db.execute("DELETE FROM actor")
            for a in page["actors"] + page["turns"]:
                db.execute("INSERT INTO actor VALUES (?, ?, ?) ON CONFLICT (key) DO UPDATE SET position = excluded.position, state = excluded.state "
                           "WHERE position < excluded.position", (a["key"], a["state_position"], json.dumps(a["state"])))
        self.send_response(204)
        self.end_headers()
http.server.HTTPServer(("127.0.0.1", int(sys.argv[2])), Hook).serve_forever()
"""
import http.server, itertools, sqlite3


def balancer(turns):
    """Round robin, with 504 after 5 s. It never repeats a request."""
    class Pass(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            status, _ = request(next(turns), "POST", "/", self.rfile.read(int(self.headers["Content-Length"])), timeout=5)
            self.send_response(status or 504)
            self.end_headers()

        def log_message(*_):
            pass
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8100), Pass).serve_forever, daemon=True).start()


def case(w):
    w.start_cluster()
    for i in range(50):
        w.send(f"k{i}", "add", {"n": 900})
    db = f"{w.dir}/receiver.db"
    rows = lambda: sqlite3.connect(db, timeout=30).execute("SELECT count(*) FROM actor").fetchone()[0]
    workers = {}
    for port in 8101, 8102:
        workers[port] = w.spawn([sys.executable, "-c", RECEIVER, db, str(port)], f"{w.dir}/receiver.log")
        assert until(lambda: request(port, "GET", "/")[0])
    # As a health check would, the balancer leaves the silent process out after one request.
    balancer(itertools.chain([8102] if CONTROL else [], [8101], itertools.repeat(8102)))
    workers[8101].send_signal(signal.SIGSTOP)
    w.configure(f"sinks: [{{name: copy, types: [ledger], webhook: {{url: 'http://127.0.0.1:8100/', cursors: {w.dir}/cursors}}}}]")
    connector = w.connector()
    assert until(lambda: rows() == 50 and connector.ready(), 60), "the copy did not arrive"
    workers[8101].send_signal(signal.SIGCONT)
    time.sleep(20)
    return rows() != 50, f"the receiver had all 50 actors, and 20 s after its process woke it has {rows()}; /readyz says {connector.says()!r}"


main(case)
