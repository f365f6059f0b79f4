"""The frame of these finds: builds from the checkout, enters a network namespace, and prints the verdict and then the figure."""
import contextlib, http.client, json, os, subprocess, sys, tempfile, time, traceback

sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), "..", ".."))
from cluster import Cluster  # noqa: F401

CONTROL = "--control" in sys.argv
BIN = os.environ.get("FIND_BIN")
ENV = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy") and not k.startswith(("AWS_", "KEELHAUL_"))}
FLAGS = []  # that every node takes


def request(port, method, path, body=None, id=None):
    """Returns the status, which is 0 without an answer, and the JSON."""
    try:
        c = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
        c.request(method, path, None if body is None else json.dumps(body), {"Idempotency-Key": id} if id else {})
        answer = c.getresponse()
        return answer.status, json.loads(answer.read())
    except (OSError, http.client.HTTPException):
        return 0, {}


def until(condition, seconds=15):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            return False
        time.sleep(0.1)
    return True


def cli(*args, **env):
    return subprocess.run([f"{BIN}/keelhaul", *args], capture_output=True, text=True, timeout=120, env={**ENV, **env})


@contextlib.contextmanager
def process(*command, log=os.devnull, env=ENV):
    with open(log, "a") as out:
        p = subprocess.Popen(command, stdout=out, stderr=out, env=env)
    try:
        yield p
    finally:
        p.kill()
        p.wait()


def serve(program, data, n=1):
    """The command line of node n, less --join and the keys."""
    return [program, "serve", "--name", f"n{n}", "--data", data, "--listen", f"127.0.0.1:{8400 + 10 * n}", "--http", f"127.0.0.1:{7700 + n}", *FLAGS]


def found():
    """Makes node 1 a cluster."""
    assert until(lambda: request(7701, "GET", "/healthz")[0] == 200), "the node did not start"
    assert cli("--url", "127.0.0.1:7701", "init", "--nodes", "1").returncode == 0, "init failed"


@contextlib.contextmanager
def one_node(program, dir):
    with process(*serve(f"{BIN}/{program}", f"{dir}/data"), "--insecure", "--join", "127.0.0.1:8410"):
        found()
        yield


def main(script, case, own=False, build=()):
    """The case takes a folder, and returns a count of failures, the count of tries, what was counted, and what was seen.
    With own, main.go beside the script is built as "own"; otherwise Parcelwise is built."""
    script = os.path.abspath(script)
    if not BIN:
        with tempfile.TemporaryDirectory() as bin:
            program = ("own", os.path.join(os.path.dirname(script), "main.go")) if own else ("parcelwise", "./examples/parcelwise")
            for name, source in (("keelhaul", "./cmd/keelhaul"), program):
                if subprocess.call(["go", "build", *build, "-o", f"{bin}/{name}", source], env=dict(os.environ, CGO_ENABLED="0")):
                    sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, script, *sys.argv[1:]], env=dict(ENV, FIND_BIN=bin)))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        with tempfile.TemporaryDirectory() as dir, tempfile.TemporaryDirectory(dir="/dev/shm") as pages:
            FLAGS.extend(["--memory", "512MiB", "--run-dir", pages])
            bad, tried, what, seen = case(dir)
    except Exception:
        traceback.print_exc()
        print("could not be set up")
        sys.exit(2)
    print("BUG:" if bad else "held:", seen)
    print(f"{what}, of {tried}: {bad}")
    sys.exit(int(bad > 0))
