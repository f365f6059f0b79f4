"""The nodes of operator_rig, with the program in this folder. With --old it is built on 79a1140c; `start_old` starts one node on that."""
import os, sys
sys.dont_write_bytecode = True
_here = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(_here, "../operator_rig"))
import nodes
from nodes import *


def post(n, key, body, id=None, message="do", headers={}, ms=5000):
    try:
        h = n.connect(ms / 1000 + 1)
        h.request("POST", f"/v1/actors/cell/{key}/{message}", body if isinstance(body, str) else json.dumps(body), {"Idempotency-Key": id or os.urandom(6).hex(), "Keelhaul-Timeout-Ms": str(ms), **headers})
        a = h.getresponse()
        return a.status, json.loads(a.read())
    except (OSError, ValueError, http.client.HTTPException):
        return 0, {}


def send(c, key, body, id=None, message="do"):
    id, end = id or os.urandom(6).hex(), time.time() + 40
    while (a := post(c.some(), key, body, id, message))[0] in (0, 429, 503) and time.time() < end:
        time.sleep(0.1)
    assert a[0] in (200, 422), a
    return a[1]


def seen(c, key): return c.some().ask("GET", f"/v1/actors/cell/{key}")[1].get("state", {}).get("Seen") or []
def lines(c, file): return open(f"{c.dir}/{file}").read().splitlines() if os.path.exists(f"{c.dir}/{file}") else []


def leave_free(c, mib):
    """Another file takes the rest of each node's own small disk, or with None goes away."""
    for n in c.nodes:
        assert os.path.ismount(n.disk)
        sh(f"rm -f {n.disk}/ballast")
        if mib:
            sh(f"fallocate -l {shutil.disk_usage(n.disk).free - (mib << 20)} {n.disk}/ballast")


def start_old(n):
    was, nodes.BIN = nodes.BIN, BIN + "/old"
    n.start()
    nodes.BIN = was


def main(script, case, both=False):
    if BIN:
        nodes.BIN += "/old" * ("--old" in sys.argv and "FIND_DIR" in os.environ)
        nodes.main(script, case)
    with tempfile.TemporaryDirectory() as bin:
        try:
            sides = {bin: os.getcwd()}
            if both or "--old" in sys.argv:
                sh(f"mkdir {bin}/src; git archive 79a1140c | tar -x -C {bin}/src")
                sides[f"{bin}/old"] = f"{bin}/src"
            for to, source in sides.items():
                sh(f"cd {source}; export CGO_ENABLED=0; go build -trimpath -pgo=off -o {to}/keelhaul ./cmd/keelhaul; go build -trimpath -o {to}/app {_here}/main.go")
        except subprocess.CalledProcessError:
            sys.exit(2)
        sys.exit(subprocess.call([sys.executable, "-B", script, *sys.argv[1:]], env=dict(os.environ, FIND_BIN=bin)))
