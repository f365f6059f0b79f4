"""Builds app.go and the clients from the checkout, and plays a case on three nodes in a network namespace."""
import json, os, runpy, shutil, subprocess, sys, tempfile, traceback

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.realpath(__file__))
sys.path.insert(0, os.path.join(HERE, "..", ".."))
sys.path.insert(0, os.path.abspath("clients/python/src"))
from cluster import NODES, Cluster

CONTROL, BIN = "--control" in sys.argv, os.environ.get("FIND_BIN")
URLS = [f"http://127.0.0.1:{7700 + n}" for n in NODES]
ENV = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy") and not k.startswith("KEELHAUL_")}


def typescript(program, timeout=100, **values):
    """Runs a program that has the package as `keelhaul`, and the values as constants. Returns the JSON that it prints."""
    head = f"const keelhaul = await import({json.dumps(BIN + '/ts/dist/index.js')});\n"
    head += "".join(f"const {name} = {json.dumps(value)};\n" for name, value in dict(URLS=URLS, CONTROL=CONTROL, **values).items())
    return json.loads(subprocess.check_output(["node", "--input-type=module", "-e", head + program], timeout=timeout))


def go(name, *args, timeout=150):
    """Runs one of the programs that `main` has built. Returns the JSON that it prints."""
    return json.loads(subprocess.check_output([f"{BIN}/{name}", *map(str, args)], timeout=timeout))


def main(script, case, ts=True, go={}, flags=(), keys=False):
    """The case takes the cluster, and returns whether the bug shows, and what was seen. `go` names more programs to build.
    With `keys`, the cluster is that of doors_rig."""
    script = os.path.abspath(script)
    if not BIN:
        with tempfile.TemporaryDirectory() as bin:
            more = {name: os.path.join(os.path.dirname(script), source) for name, source in go.items()}
            for name, source in {"keelhaul": "./cmd/keelhaul", "app": f"{HERE}/app.go", **more}.items():
                if subprocess.call(["go", "build", "-o", f"{bin}/{name}", source], env=dict(os.environ, CGO_ENABLED="0")):
                    sys.exit(2)
            if ts:
                shutil.copytree("clients/typescript", f"{bin}/ts", ignore=shutil.ignore_patterns("node_modules", "dist", "build"))
                if subprocess.call(["npm", "install", "--silent", "--no-audit", "--no-fund", "--prefer-offline"], cwd=f"{bin}/ts"):
                    sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, script, *sys.argv[1:]], env=dict(ENV, FIND_BIN=bin)))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        with tempfile.TemporaryDirectory(dir="/dev/shm") as pages:
            secure = keys and runpy.run_path(os.path.join(HERE, "..", "doors_rig", "rig.py"))["Cluster"]
            with secure(BIN) if keys else Cluster(BIN, "app", "--memory", "512MiB", "--run-dir", pages, *flags) as c:
                shows, seen = case(c)
    except Exception:
        traceback.print_exc()
        print("could not be set up")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(1 if shows else 0)
