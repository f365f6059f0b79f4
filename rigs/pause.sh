#!/bin/bash
# usage: pause.sh RATE FIRST_CORE Three nodes of one core, one of which is stopped for 150 ms in every 250.
dir=$(mktemp -dp .) nodes=() urls=()
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; rm -rf "$dir"' EXIT
bin/keelhaul keys new $dir/keys >/dev/null 2>&1
export KEELHAUL_CA=$dir/keys/ca.crt KEELHAUL_TOKEN_FILE=$dir/keys/admin.token
c=$2
for n in 0 1 2; do a=127.101.$c.$((n+1))
 taskset -c $((c+n)) bin/parcelwise serve --keys $dir/keys --name n$n --machine m$n --data $dir/$n --http $a:7700 --listen $a:7400 --join 127.101.$c.1:7400,127.101.$c.2:7400 --memory 4GiB >$dir/$n.log 2>&1 &
 nodes+=($!) urls+=(https://$a:7700)
done
export KEELHAUL_URL=$(IFS=,; echo "${urls[*]}")
bin/keelhaul init --nodes 3 --wait 1m >/dev/null 2>&1
(sleep 2; while kill -STOP ${nodes[2]}; do sleep 0.15; kill -CONT ${nodes[2]}; sleep 0.1; done) &
GOGC=400 taskset -c $((c+3)) bin/keelhaul bench --random-ids --out $dir/result --rate $1 --max-key-rate 200 --duration 14s --patience 5s >$dir/load.log 2>&1
echo "$(jq -r '"'$1': \(.events_per_s|round)/s p50 \(.latency.p50_ms|round) p99 \(.latency.p99_ms|round) max \(.latency.max_ms|round) wrong \(.wrong)"' $dir/result) 429/425 $(for u in ${urls[@]}; do curl -sk --noproxy '*' -H "Authorization: Bearer $(cat $KEELHAUL_TOKEN_FILE)" $u/metrics; done | awk '/^keelhaul_http_sends_total.*overloaded/{o+=$2} /^keelhaul_http_sends_total.*predecessor/{p+=$2} END{print o+0"/"p+0}')"
