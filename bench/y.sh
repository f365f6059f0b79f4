#!/usr/bin/env bash
# y.sh NODES RATE "ENV..." : a zone is frozen for 13 s, on 32 cores. Prints its catch-up.
N=$1 R=$2 V=$3; C=$((N==9?3:8))
mkdir -p data; dir=$(mktemp -dp data); pids=(); urls=(); zone=()
trap 'exec 2>/dev/null; kill -9 ${pids[@]}; wait; rm -rf $dir' EXIT
bin/keelhaul keys new $dir/keys >/dev/null 2>&1
export KEELHAUL_CA=$dir/keys/ca.crt KEELHAUL_TOKEN_FILE=$dir/keys/admin.token
for ((n=0;n<N;n++)); do a=127.102.0.$((n+1))
 env $V taskset -c $((n*C))-$((n*C+C-1)) bin/parcelwise serve --keys $dir/keys --name n$n --machine m$n --zone z$((n%3)) --data $dir/$n --http $a:7700 --listen $a:7400 --join 127.102.0.1:7400,127.102.0.2:7400 --memory $((N==9?2:4))GiB >$dir/log$n 2>&1 &
 pids+=($!); urls+=(https://$a:7700); ((n%3==2)) && zone+=($!); done
export KEELHAUL_URL=$(IFS=,; echo "${urls[*]}")
bin/keelhaul init --nodes $N --shards $((N==9?128:42)) --wait 1m >/dev/null 2>&1
start=$(($(date +%s)+2))
GOGC=400 taskset -c $((N*C))-31 bin/keelhaul bench --start $start --rate $R --keys 50000 --max-key-rate 200 --random-ids --warmup 2s --duration 23s --out $dir/res >$dir/load 2>&1 & L=$!
sleep $((start+1-$(date +%s))); kill -STOP ${zone[@]}; sleep 13
c0=$(cut -d' ' -f14,15 /proc/${pids[0]}/stat | tr ' ' +); sleep 1; c1=$(cut -d' ' -f14,15 /proc/${pids[0]}/stat | tr ' ' +); kill -CONT ${zone[@]}
for i in $(seq 10); do sleep 1; mb+=" $(curl -sk -m 1 -H "Authorization: Bearer $(cat $KEELHAUL_TOKEN_FILE)" ${urls[2]}/metrics | awk '/^keelhaul_replication_fetched_bytes/{printf "%d", $2/1e6}')"; done
wait $L
echo "$N/$R $V: busy $(( (c1-(c0))/C ))%; MB$mb; p99 $(jq -r '"\([.timeline[8:][].latency.p99_ms|round]|join(" ")) wrong \(.wrong)"' $dir/res)"
