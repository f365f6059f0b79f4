#!/usr/bin/env bash
# x.sh NODES RATE FREEZE "ENV..." : one short run, on 32 cores.
N=$1 R=$2 F=$3 V=$4 D=${D:-7}; C=$((N==9?3:1)); L=$((N==9?1:8))
mkdir -p data; dir=$(mktemp -dp data); pids=(); urls=(); run=()
trap 'exec 2>/dev/null; kill -9 ${pids[@]}; wait; rm -rf $dir' EXIT
bin/keelhaul keys new $dir/keys >/dev/null 2>&1
export KEELHAUL_CA=$dir/keys/ca.crt KEELHAUL_TOKEN_FILE=$dir/keys/admin.token
for ((n=0;n<N;n++)); do a=127.102.0.$((n+1))
 env $V taskset -c $((n*C))-$((n*C+C-1)) bin/parcelwise serve --keys $dir/keys --name n$n --machine m$n --zone z$((n%3)) --data $dir/$n --http $a:7700 --listen $a:7400 --join 127.102.0.1:7400,127.102.0.2:7400 --memory $((N==9?8:3))GiB >$dir/log$n 2>&1 &
 pids+=($!); urls+=(https://$a:7700); done
export KEELHAUL_URL=$(IFS=,; echo "${urls[*]}")
bin/keelhaul init --nodes $N --wait 1m >/dev/null 2>&1
ticks() { for p in ${pids[@]}; do cut -d' ' -f14,15 /proc/$p/stat; done | awk '{n+=$1+$2} END{print n}'; }
start=$(($(date +%s)+2))
for ((l=0;l<L;l++)); do
GOGC=400 taskset -c $((N*C))-31 bin/keelhaul bench --run r --part $((l+1))/$L --start $start --rate $R --keys $((N==9?200000:100000)) --max-key-rate 200 --random-ids --warmup 3s --duration ${D}s --out $dir/res$l >$dir/load$l 2>&1 & run+=($!); done
sleep $((start+1-$(date +%s))); [ $F = 1 ] && kill -STOP ${pids[2]} ${pids[5]} ${pids[8]}
sleep 3; c0=$(ticks); t0=$(date +%s%N); sleep $((D-2)); c1=$(ticks); t1=$(date +%s%N)
wait ${run[@]}
echo "$N/$R/$F $V: $(( (c1-c0)*10000000000000/(t1-t0)/R )) us $(jq -rs 'def m: sort|.[length/2|floor]*10|round/10; "p50 \([.[].timeline[1:][].latency.p50_ms]|m) p99 \([.[].timeline[1:][].latency.p99_ms]|m) wrong \(map(.wrong)|add)"' $dir/res*)"
