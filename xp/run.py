import json, os, re, shutil, signal, ssl, subprocess as sp, sys, time, urllib.request
W = os.environ.get("W", "/tmp/xp"); STORED = os.environ.get("STORED", "12000000"); MEM = os.environ.get("MEM", "2GiB"); SECS = int(os.environ.get("SECS", 24))
NET = "127.103.1"
env = dict(os.environ, KEELHAUL_CA=W + "/keys/ca.crt", KEELHAUL_TOKEN_FILE=W + "/keys/admin.token", KEELHAUL_URL=",".join(f"https://{NET}.{n}:7700" for n in (1, 2, 3)))
def start(binary, d, cpus):
    os.makedirs(d, exist_ok=True); os.makedirs("/dev/shm/store-pages/" + os.path.basename(d), exist_ok=True)
    return [sp.Popen(["taskset", "-c", cpus[n - 1], f"{W}/{binary}", "serve", "--keys", W + "/keys", "--name", f"n{n}", "--machine", f"m{n}", "--data", f"{d}/{n}", "--run-dir", "/dev/shm/store-pages/" + os.path.basename(d), "--memory", MEM, "--pprof", f"{NET}.{n}:7800",
        "--http", f"{NET}.{n}:7700", "--listen", f"{NET}.{n}:7400", "--join", f"{NET}.1:7400,{NET}.2:7400"], env=env, stdout=open(f"{d}/{n}.log", "a"), stderr=sp.STDOUT) for n in (1, 2, 3)]
def cli(*a, cpus=None): return sp.run((["taskset", "-c", cpus] if cpus else []) + [W + "/keelhaul", *map(str, a)], env=dict(env, GOGC="400"), capture_output=True, text=True)
def get(n, path, port=7700):
    tls = ssl.create_default_context(cafile=W + "/keys/ca.crt"); tls.verify_flags = 0
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    return opener.open(urllib.request.Request(f"https://{NET}.{n}:{port}{path}", headers={"Authorization": "Bearer " + open(W + "/keys/admin.token").read().strip()}), timeout=30).read()
def metric(name, nodes=(1, 2, 3)): return sum(float(l.split()[-1]) for n in nodes for l in get(n, "/metrics").decode().splitlines() if l.startswith(name))
what = sys.argv[1]
if what == "wave":  # wave VARIANT:RATE[:down] ...
    specs = sys.argv[2:]; r = int(time.time()) % len(specs)
    ps = [sp.Popen(["unshare", "-n", sys.executable, __file__, "one", s, " ".join(f"{c}-{c + 1}" for c in range(8 * ((i + r) % len(specs)), 8 * ((i + r) % len(specs)) + 8, 2))], stdout=sp.PIPE, text=True) for i, s in enumerate(specs)]
    for p in ps: print(p.communicate()[0], end="")
    sys.exit()
sp.run("ip link set lo up", shell=True)
if what == "preload":
    cpus = sys.argv[3].split(); cli("keys", "new", W + "/keys"); ps = start(sys.argv[2], W + "/store", cpus)
    try:
        r = cli("init", "--nodes", 3, "--wait", "1m", "--shards", 6); r = cli("bench", "preload", "--stored", STORED, cpus=cpus[3]); print(r.stderr[-100:], r.stdout[-100:])
    finally:
        for p in ps: p.terminate()
        for p in ps: p.wait()
    ps = start(sys.argv[2], W + "/store", cpus); time.sleep(12)
    for p in ps: p.terminate()
    for p in ps: p.wait()
    sys.exit()
binary, rate, *more = sys.argv[2].split(":"); cpus = sys.argv[3].split(); d = f"{W}/run{os.getpid()}"
shutil.copytree(W + "/store", d, copy_function=lambda a, b: os.link(a, b) if a.endswith((".run", ".sst")) else shutil.copy(a, b))
ps = start(binary, d, cpus)
try:
    for _ in range(60):
        time.sleep(0.5)
        if cli("status", "--check", "--timeout", "1s").returncode == 0: break
    time.sleep(2); t0 = int(time.time()) + 2; WARM = 10
    load = sp.Popen(["taskset", "-c", cpus[3], W + "/keelhaul", "bench", "--random-ids", "--note-bytes", "600", "--keys", "50000", "--distribution", "uniform", "--stored", STORED, "--cold", "10", "--start", str(t0), "--warmup", f"{WARM}s", "--duration", f"{SECS}s", "--out", d + "/r"] + (["--rate", rate] if rate != "0" else []), env=dict(env, GOGC="400"), stdout=open(d + "/load", "w"), stderr=sp.STDOUT)
    at = lambda t: time.sleep(max(0, t0 + WARM + t - time.time()))
    at(-1); gc = metric("go_gc_duration_seconds_count"); extra = ""
    if "down" in more:
        at(1); ps[2].send_signal(signal.SIGSTOP); at(21); ps[2].send_signal(signal.SIGCONT)
    if "prof" in more:
        at(4); open(f"{W}/{binary}.prof", "wb").write(get(1, "/debug/pprof/profile?seconds=12", 7800))
    load.wait()
    try: r = json.load(open(d + "/r"))
    except Exception: print(sys.argv[2], open(d + "/load").read()[-300:], open(d + "/1.log").read()[-600:]); sys.exit()
    secs = [round(t["latency"]["p99_ms"]) for t in r["timeline"]][:SECS]; mid = lambda s: f"{sorted(s)[len(s) // 2]}/{max(s)}"
    if "down" in more: extra = f" down {mid(secs[4:20])} back {mid(secs[22:])} log {metric('keelhaul_replication_fetched_bytes_total', [3]) / 1e6:.0f} copy {metric('keelhaul_replication_snapshot_received_bytes_total', [3]) / 1e6:.0f} sw {metric('keelhaul_disk_write_wait', [1, 2]):.1f}"
    l = r["latency"]
    print(f"{sys.argv[2]} {r['events_per_s'] / 1000:.0f}k {r['cpu_us_per_event']:.1f}us p50 {l['p50_ms']:.1f} p99 {l['p99_ms']:.0f} s {mid(secs)} w {metric('keelhaul_disk_write_wait'):.1f} ra {metric('keelhaul_disk_read_amp') / 3:.0f} x{r['wrong']}/{r['counts']['unsent']}{extra}")
finally:
    for p in ps: p.kill(); p.wait()
    shutil.rmtree(d)
