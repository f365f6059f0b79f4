"""Three real keelhaul-node processes with workers in Python or TypeScript, in a network namespace of their own.

A bug's `run.py` calls main(case). The case gets a Cluster that has not started, and returns (shows, what_was_seen).
REPRO_BUILT may name a folder that build() has filled before.
"""
import http.client, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.parse

CONTROL = "--control" in sys.argv[1:]
NODES = (1, 2, 3)


def build(into, typescript, packages=()):
    """Builds the programs and installs the libraries of the checkout that is the working folder."""
    quiet = dict(stdout=subprocess.DEVNULL, check=True)
    subprocess.run(["go", "build", "-o", f"{into}/bin/", "./cmd/keelhaul", "./cmd/keelhaul-node"], env=dict(os.environ, CGO_ENABLED="0"), **quiet)
    subprocess.run([sys.executable, "-m", "venv", f"{into}/venv"], **quiet)
    shutil.copytree("clients/python", f"{into}/python")
    subprocess.run([f"{into}/venv/bin/pip", "install", "-q", "--disable-pip-version-check", f"{into}/python[actors]", *packages], **quiet)
    if typescript:
        library = f"{into}/typescript"
        shutil.copytree("clients/typescript", library, ignore=shutil.ignore_patterns("node_modules", "dist"))
        subprocess.run(["npm", "install", "--silent"], cwd=library, **quiet)
        os.mkdir(f"{into}/node_modules")
        os.rename(f"{library}/node_modules/zod", f"{into}/node_modules/zod")
        os.rename(library, f"{into}/node_modules/keelhaul")


class Cluster:
    prefix = ()  # of each node's command

    def __init__(self, built, *flags):
        self.built, self.flags, self.process, self.worker = built, ["--memory", "512MiB", *flags], {}, None
        self.dir, self.pages, self.ids = tempfile.mkdtemp(dir=built), tempfile.mkdtemp(dir="/dev/shm"), 0

    def release(self, name, files):
        """Writes a program's files, and returns its --worker. The first file is the one to run."""
        folder = f"{self.dir}/{name}"
        os.makedirs(folder, exist_ok=True)
        for file, text in files.items():
            with open(f"{folder}/{file}", "w") as f:
                f.write(text)
        first = next(iter(files))
        return f"exec {self.built}/venv/bin/python -B {folder}/{first}" if first.endswith(".py") else f"exec node {folder}/{first}"

    def up(self, worker):
        self.worker = worker
        for n in NODES:
            self.start(n)
        assert self.until(lambda: all(self.get(n, "/healthz")[0] == 200 for n in NODES) or self.exited(), 40) and not self.exited(), self.log(1)
        assert self.cli("init", "--nodes", "3")[0] == 0, "init failed"
        self.settle()

    def exited(self):
        return any(p.poll() is not None for p in self.process.values())

    def start(self, n):
        gossip = [f"127.0.0.1:{8400 + 10 * k}" for k in NODES]
        with open(f"{self.dir}/n{n}.log", "a") as log:
            self.process[n] = subprocess.Popen(
                [*self.prefix, f"{self.built}/bin/keelhaul-node", "serve", "--insecure", "--name", f"n{n}", "--machine", f"m{n}",
                 "--data", f"{self.dir}/n{n}", "--run-dir", self.pages, "--listen", gossip[n - 1], "--http", f"127.0.0.1:{7700 + n}",
                 "--join", ",".join(gossip), "--worker", self.worker, *self.flags], stdout=log, stderr=log)

    def stop(self, n, how=signal.SIGKILL):
        self.process[n].send_signal(how)
        self.process[n].wait()

    def settle(self):
        ready = lambda: all(self.get(n, "/readyz")[0] == 200 for n in NODES) and self.cli("status", "--check")[0] == 0
        assert self.until(lambda: self.exited() or ready(), 90) and not self.exited(), "status --check did not pass\n" + self.log(1)

    def deploy(self, worker):
        """One node at a time, as the manual says."""
        self.worker = worker
        for n in NODES:
            self.stop(n, signal.SIGTERM)
            self.start(n)
            self.settle()

    def children(self, n):
        """The ids of all processes below a node."""
        found, todo = [], [self.process[n].pid]
        while todo:
            pid = todo.pop()
            try:
                for task in os.listdir(f"/proc/{pid}/task"):
                    with open(f"/proc/{pid}/task/{task}/children") as f:
                        more = [int(p) for p in f.read().split()]
                    found, todo = found + more, todo + more
            except OSError:
                pass
        return found

    def close(self):
        for n, p in self.process.items():
            below = self.children(n) if p.poll() is None else []
            self.stop(n)
            for pid in below:
                try:
                    os.kill(pid, signal.SIGKILL)
                except OSError:
                    pass
        for folder in (self.dir, self.pages):
            shutil.rmtree(folder, ignore_errors=True)

    def log(self, n):
        with open(f"{self.dir}/n{n}.log") as f:
            return f.read()[-3000:]

    def request(self, n, method, path, body=None, headers={}, timeout=30):
        c = http.client.HTTPConnection("127.0.0.1", 7700 + n, timeout=timeout)
        try:
            c.request(method, path, body, headers)
            answer = c.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as e:
            return 0, json.dumps({"detail": repr(e)})
        finally:
            c.close()

    def get(self, n, path):
        return self.request(n, "GET", path, timeout=10)

    def send_text(self, actor, message, body="{}", id=None, tries=20, n=1, ms=5000):
        """Returns the status and the text. Repeats what has had no answer, under the same id."""
        self.ids += 1
        headers = {"Idempotency-Key": id or f"id{self.ids}", "Keelhaul-Timeout-Ms": str(ms)}
        for left in reversed(range(tries)):
            status, text = self.request(n, "POST", f"/v1/actors/{actor}/{message}", body.encode(), headers)
            if status not in (0, 429, 503) or not left:
                return status, text
            time.sleep(0.2)

    def send(self, actor, message, body={}, **options):
        status, text = self.send_text(actor, message, json.dumps(body), **options)
        return status, json.loads(text)

    def read_text(self, path, tries=30):
        for left in reversed(range(tries)):
            status, text = self.get(1, path)
            if status not in (0, 429, 503) or not left:
                return status, text
            time.sleep(0.3)

    def state(self, actor):
        status, text = self.read_text(f"/v1/actors/{actor}")
        assert status == 200, (status, text)
        return json.loads(text)["state"]

    def find(self, type, index, tries=100, **where):
        """Returns the keys, or None if the index gives an error throughout."""
        keys, cursor = [], {}
        while True:
            status, text = self.read_text(f"/v1/indexes/{type}/{index}?" + urllib.parse.urlencode(where | cursor), tries)
            if status != 200:
                return None
            page = json.loads(text)
            keys += [a["key"] for a in page["actors"]]
            if not page.get("cursor"):
                return sorted(keys)
            cursor = {"cursor": page["cursor"]}

    def cli(self, *args):
        done = subprocess.run([f"{self.built}/bin/keelhaul", "--url", "http://127.0.0.1:7701", *args], capture_output=True, text=True, timeout=120)
        return done.returncode, done.stdout + done.stderr

    def until(self, condition, seconds=15):
        end = time.time() + seconds
        while not condition():
            if time.time() > end:
                return False
            time.sleep(0.2)
        return True


def main(case, *flags, typescript=False, packages=()):
    if not os.environ.get("REPRO_INSIDE"):
        with tempfile.TemporaryDirectory() as built:
            if os.environ.get("REPRO_BUILT"):
                built = os.environ["REPRO_BUILT"]
            else:
                try:
                    build(built, typescript, packages)
                except Exception as error:
                    print("could not be set up:", error)
                    sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, "-B", *sys.argv], env=dict(os.environ, REPRO_INSIDE=built)))
    c = Cluster(os.environ["REPRO_INSIDE"], *flags)
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        shows, seen = case(c)
    except Exception:
        print("could not be set up:", traceback.format_exc())
        sys.exit(2)
    finally:
        c.close()
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(bool(shows)))
