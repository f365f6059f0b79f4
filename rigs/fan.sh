#!/bin/bash
# usage: fan.sh BIN NODES LOADS RATE NODE_CORES LOAD_CORES [FLAG...]   Counts what an event costs. NODE_CORES is a list of sets, dealt in turn.
bin=$1 n=$2 loads=$3 rate=$4 sets=($5) lc=$6 flags=("${@:7}") dir=$(mktemp -dp ${DIR:-/dev/shm}) nodes=() urls=() running=() secs=${SECS:-8} net=${NET:-105}
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; rm -rf "$dir"' EXIT
[ -n "$HOPS" ] && export TRACE=$dir
$bin/keelhaul keys new $dir/keys >/dev/null 2>&1
export KEELHAUL_CA=$dir/keys/ca.crt KEELHAUL_TOKEN_FILE=$dir/keys/admin.token
for ((i = 0; i < n; i++)); do a=127.$net.0.$((i+1))
 taskset -c ${sets[i % ${#sets[@]}]} $bin/parcelwise serve --keys $dir/keys --name n$i --machine m$i --zone z$((i%3)) --data $dir/$i --http $a:7700 --listen $a:7400 --join 127.$net.0.1:7400,127.$net.0.2:7400 --memory 2GiB >$dir/$i.log 2>&1 &
 nodes+=($!) urls+=(https://$a:7700)
done
export KEELHAUL_URL=$(IFS=,; echo "${urls[*]}")
$bin/keelhaul init --nodes $n $INIT --wait 1m >/dev/null 2>&1
if [ -n "$DOWN" ]; then sleep 1; up=() upurls=()
 for ((i = 0; i < n; i++)); do if ((i % 3 == 2)); then kill -STOP ${nodes[i]}; else up+=(${nodes[i]}) upurls+=(${urls[i]}); fi; done
 nodes=(${up[@]}) urls=(${upurls[@]}); KEELHAUL_URL=$(IFS=,; echo "${urls[*]}"); sleep 3; fi
start=$(($(date +%s) + 2))
for ((l = 1; l <= loads; l++)); do
 GOGC=400 taskset -c $lc $bin/keelhaul bench --run r --part $l/$loads --start $start --rate $rate --keys 500000 --max-key-rate 200 --random-ids --warmup 3s --duration $((secs+1))s --out $dir/result$l "${flags[@]}" >$dir/load$l 2>&1 &
 running+=($!)
done
snap() { for k in ${!urls[@]}; do curl -sk --noproxy '*' -H "Authorization: Bearer $(cat $KEELHAUL_TOKEN_FILE)" "${urls[k]}/metrics?steps=true"; done >$dir/$1
 for p in ${nodes[@]}; do awk '{print "cpu", ($14+$15)*10000}' /proc/$p/stat; cat /proc/$p/task/*/status | awk '/^voluntary_ctxt/{n+=$2} END{print "switches", n}'; awk '/^sysc/{print $1, $2}' /proc/$p/io; done >>$dir/$1; echo "now $(date +%s.%N)" >>$dir/$1; }
sleep $(python3 -c "import time; print(max(0, $start + 3 - time.time()))"); snap before; touch $dir/go
[ -n "$VARIANTS" ] && python3 -c "
import sys, time, glob
for _ in range($secs):
    time.sleep(1 - time.time() % 1)
    print(int(time.time()), sum(sum(map(int, open(f'/proc/{p}/stat').read().split()[13:15])) for p in sys.argv[1:]), flush=True)
" ${nodes[@]} >$dir/cpu &
if [ -n "$PERF" ]; then perf record -q -F 1500 -g -o $PERF -p $(IFS=,; echo "${nodes[*]}") -- sleep $secs; else sleep $secs; fi
snap after; [ -n "$KEEP" ] && cp $dir/before $dir/after $dir/*.log $KEEP
wait ${running[@]}
python3 - $dir $rate "$LABEL" <<'P'
import sys, re, json, glob, collections, statistics as st
d, rate = sys.argv[1], int(sys.argv[2])
def read(f):
    m = collections.Counter()
    for l in open(f"{d}/{f}"):
        if l[0] != "#":
            k, v = l.rsplit(None, 1); m[k] += float(v)
    return m
a, b = read("before"), read("after")
def delta(p): return sum(b[k] - a[k] for k in b if re.search(p, k))
ev = rate * delta("^now")
rs = [json.load(open(f)) for f in glob.glob(d + "/result*")]
per = " ".join(f"{n} {delta(p)/ev:.2f}" for n, p in [("req", "^keelhaul_http_requests_total"), ("ent", "proposed_entries"), ("pk", r"^keelhaul_transport_writes"), ("sy", r"^keelhaul_.*sync.*_count"), ("cs", "^switches"), ("rd", "^syscr"), ("wr", "^syscw")])
steps = "/".join(f"{1000*delta(f'send_step_seconds_sum.*{s}')/max(delta(f'send_step_seconds_count.*{s}'),1):.1f}" for s in "admission lane turn proposal replication apply answer".split())
sec = lambda q: st.median(s["latency"][q] for r in rs for s in r["timeline"][1:-1])
print(f"{sys.argv[3]} {delta('^cpu')/ev:.0f}us p50 {sec('p50_ms'):.1f} p99 {sec('p99_ms'):.1f} {per} [{steps}] bad {sum(r['wrong'] + r['counts']['unsent'] for r in rs)}")
import os
names = os.environ.get("VARIANTS", "").split()
if names:
    ticks = [tuple(map(int, l.split())) for l in open(d + "/cpu")]
    by = collections.defaultdict(list)
    for (t, x), (_, y) in zip(ticks, ticks[1:]):
        ss = [s["latency"] for r in rs for s in r["timeline"] if s["second"] + r["start_ms"] // 1000 == t]
        if ss: by[names[t % len(names)]].append(((y - x) * 10000 / rate, st.median(s["p50_ms"] for s in ss), st.median(s["p99_ms"] for s in ss)))
    for n in dict.fromkeys(names):
        if by[n]: print(f" {n}:", *(f"{st.median(v):.1f}" for v in zip(*by[n])), end=";")
    print()
P
[ -z "$HOPS" ] || python3 $(dirname $0)/hops.py $dir
