#!/bin/bash
# variant.sh FIRST_CORE CORES_A_NODE LOAD_CORES SHARDS "ENV=..." BENCH_FLAGS...
c=$1 k=$2 lc=$3 shards=$4 vars=$5; shift 5; mkdir -p data; d=$(mktemp -dp data)
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; rm -rf $d' EXIT
for n in 0 1 2; do a=127.104.$c.$((n+1)); urls+=$a:7700,
 cores=$((c+n*k))-$((c+n*k+k-1)); [ $k = 0 ] && cores=0-31
 env $vars taskset -c $cores bin/parcelwise serve --insecure --name n$n --machine m$n --data $d/$n --http $a:7700 --listen $a:7400 --pprof $a:7800 --join 127.104.$c.1:7400 >$d/$n.log 2>&1 &
done
export KEELHAUL_URL=${urls%,}
bin/keelhaul init --nodes 3 --shards $shards --wait 1m >/dev/null 2>&1
[ -n "$PROF" ] && for n in 1 2 3; do (sleep 5; curl -s "127.104.$c.$n:7800/debug/pprof/profile?seconds=8" >$PROF$n) & done
cores=$((c+3*k))-$((c+3*k+lc-1))
taskset -c $cores bin/keelhaul bench --random-ids --out $d/r "$@" >$d/load.log 2>&1
rss=$(curl -s 127.104.$c.1:7700/metrics/runtime | awk '/^process_resident/{r=$2/1e6}/^go_gc_duration_seconds_count/{g=$2}END{printf "%dMB %dgc",r,g}')
jq -r --arg v "$vars" --arg m "$rss" '"\($v): \(.events_per_s/1000|round)k \(.cpu_us_per_event*10|round/10)us p50 \(.latency.p50_ms*10|round/10) p99 \(.latency.p99_ms|round) p999 \(.latency.p999_ms|round) wrong \(.wrong) \($m)"' $d/r
