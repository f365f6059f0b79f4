"""Builds main.go, and runs it as real nodes in a network namespace of their own."""
import json, os, random, shutil, signal, subprocess, sys, tempfile, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HERE, "../.."))
import cluster

CONTROL = "--control" in sys.argv


def now():
    return int(time.time() * 1000)


def log(*words):
    print(time.strftime("%T"), *words, flush=True)


class Cluster(cluster.Cluster):
    def __init__(self, bin, nodes=3, memory="256MiB", init=(), flags=(), program="app"):
        super().__init__(bin, program)
        self.nodes = cluster.NODES = tuple(range(1, nodes + 1))
        self.init, self.run_dir = init, tempfile.mkdtemp(dir="/dev/shm")
        self.flags = ("--memory", memory, "--run-dir", self.run_dir, *flags)

    def __exit__(self, *_):
        if os.environ.get("SHOW_LOGS"):
            subprocess.call(f"grep -h -E 'panic:|level=(ERROR|WARN)' {self.dir}/*.log | cut -c1-250 | tail -8", shell=True)
        for p in self.process.values():
            p.kill()
            p.wait()
        shutil.rmtree(self.dir)
        shutil.rmtree(self.run_dir)

    def cli(self, *args):
        return super().cli(*args, *(self.init if args[0] == "init" else ()))

    def ready(self, nodes=None):
        return super().ready(nodes or self.nodes)

    def any(self):
        return random.choice(self.nodes)

    def batch(self, sends, size=500):
        """Sends them all, and retries until each has had 200."""
        end = time.time() + 150
        while sends:
            some, sends = sends[:size], sends[size:]
            status, body = self.request(self.any(), "POST", "/v1/batch", {"sends": some})
            results = json.loads(body)["results"] if status == 200 else [{"status": status}] * len(some)
            odd = [r for r in results if r["status"] not in (200, 0, 429, 503)]
            assert not odd and time.time() < end, odd[:1] or results[:1]
            if left := [s for s, r in zip(some, results) if r["status"] != 200]:
                time.sleep(0.2)
                sends = left + sends

    def json(self, path):
        for _ in range(100):
            status, body = self.get(self.any(), path)
            if status == 200:
                return json.loads(body)
            time.sleep(0.2)
        raise AssertionError(f"{path}: {status} {body}")

    def state(self, actor):
        return self.json("/v1/actors/" + actor)["state"]

    def states(self, type):
        found, after = [], ""
        while after is not None:
            page = self.json(f"/v1/states/{type}?after={after}")
            found, after = found + [a["state"] for a in page["actors"]], page.get("next") or None
        return found

    def metric(self, name):
        return [sum(float(l.split()[-1]) for l in self.get(n, "/metrics")[1].decode().splitlines() if l.startswith(name)) for n in self.nodes]

    def probes(self, count, every):
        """Starts actors of another type. Each has one timer at a time, spread evenly, and every tenth sends mail."""
        self.batch([dict(type="probe", key=f"p{i}", message="tick", id="a", body=dict(Every=every, First=i * every // count, Mail=i % 10 == 0)) for i in range(count)])

    def lateness(self):
        """The most by which a probe's timer, and its mail, have been late, in seconds."""
        asked = now()
        probes = self.states("probe")
        return max(max(p["Late"], asked - (p["Due"] or asked)) for p in probes) / 1000, max(p["MailLate"] for p in probes) / 1000


class SlowDisks(Cluster):
    """Every fsync takes so many milliseconds longer."""

    def __init__(self, bin, sync_ms, **options):
        super().__init__(bin, **options)
        self.program = f"slow{os.getpid()}"
        with open(f"{bin}/{self.program}", "w") as script:
            script.write(f'#!/bin/sh\nexec strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter={sync_ms * 1000} {bin}/app "$@"\n')
        os.chmod(f"{bin}/{self.program}", 0o755)


def main(script, play, **options):
    """play takes the cluster, and returns whether the bug shows, and what it saw."""
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            for name, source in (("keelhaul", "./cmd/keelhaul"), ("app", f"{HERE}/main.go")):
                if subprocess.call(["go", "build", "-trimpath", "-o", f"{bin}/{name}", source], env=dict(os.environ, CGO_ENABLED="0")):
                    sys.exit(2)
            os.environ["REPRO_BIN"] = bin
            sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(script), *sys.argv[1:]]))
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    c = options.pop("make", Cluster)(bin, **options)
    try:
        shows, seen = play(c.__enter__())
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    finally:
        c.__exit__()
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))
