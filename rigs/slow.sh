#!/bin/bash
# usage: slow.sh NODES LOAD RATE FIRST_CORE LEAST MOST   Of three nodes one is frozen, and for 10 s another's syncs take so many ms.
bin=$1 load=$2 rate=$3 c=$4 dir=$(mktemp -dp /dev/shm) nodes=() urls=()
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cp $dir/?.log /tmp/sc; cp $dir/load.log /tmp/sc-load${NET:-$c}.log; rm -rf "$dir"' EXIT
$bin/keelhaul keys new $dir/keys >/dev/null 2>&1
export KEELHAUL_CA=$dir/keys/ca.crt KEELHAUL_TOKEN_FILE=$dir/keys/admin.token
for n in 0 1 2; do a=127.104.${NET:-$c}.$((n+1))
 SLOW=$dir/slow$n taskset -c $((c+n)) $bin/parcelwise serve --keys $dir/keys --name n$n --machine m$n --data $dir/$n --http $a:7700 --listen $a:7400 --join 127.104.${NET:-$c}.1:7400,127.104.${NET:-$c}.2:7400 --memory 2GiB >$dir/$n.log 2>&1 &
 nodes+=($!) urls+=(https://$a:7700)
done
export KEELHAUL_URL=$(IFS=,; echo "${urls[*]}")
$bin/keelhaul init --nodes 3 --wait 1m >/dev/null 2>&1
sleep 1; kill -STOP ${nodes[2]}; sleep 7
{ sleep 3; echo $5 $6 >$dir/slow1; sleep 10; rm $dir/slow1; } &
GOGC=400 taskset -c $((c+3)) $load/keelhaul bench --random-ids --out $dir/result --rate $rate --max-key-rate 200 --duration 13s --patience 5s >$dir/load.log 2>&1
echo "$LABEL $rate $5 $6: $(jq -r '"p50 \(.latency.p50_ms|round) p99 \(.latency.p99_ms|round) max \(.latency.max_ms|round) read \(.read_latency.max_ms|round) unsent \(.counts.unsent) wrong \(.wrong)"' $dir/result) 429/425 $(for u in ${urls[@]:0:2}; do curl -sk --noproxy '*' -H "Authorization: Bearer $(cat $KEELHAUL_TOKEN_FILE)" $u/metrics; done | awk '/^keelhaul_http_sends_total.*overloaded/{o+=$2} /^keelhaul_http_sends_total.*predecessor/{p+=$2} END{print o+0"/"p+0}')"
