#!/bin/bash
# usage: bench/merges-rig.sh half|full, after make build. Runs clusters side by side on 32 cores, and prints a line for each.
: "${SECS:=45}" "${NET:=127.102}" "${BIN:=bin}"
w=$(mktemp -d); $BIN/keelhaul keys new $w/k >/dev/null 2>&1
export KEELHAUL_CA=$w/k/ca.crt KEELHAUL_TOKEN_FILE=$w/k/admin.token
one() { # name subnet memory load-cores "nodes' cores" flags...
  local name=$1 net=$NET.$2 memory=$3 load=$4 cores=($5) n=0 pids=; shift 5
  export KEELHAUL_URL=https://$net.1:7700
  for c in "${cores[@]}"; do
    n=$((n + 1))
    taskset -c $c $BIN/parcelwise serve --keys $w/k --name n$n --machine m$n --data $w/$name$n --memory $memory \
      --http $net.$n:7700 --listen $net.$n:7400 --join $net.1:7400 >/dev/null 2>&1 &
    pids="$pids $!"
  done
  $BIN/keelhaul init --nodes $n --replicas $n --wait 20s >/dev/null 2>&1
  while sleep 1; do
    curl -s --noproxy '*' --cacert $KEELHAUL_CA -H "Authorization: Bearer $(cat $KEELHAUL_TOKEN_FILE)" $KEELHAUL_URL/metrics
  done >$w/$name.m &
  pids="$pids $!"
  GOGC=400 taskset -c $load $BIN/keelhaul bench --random-ids --distribution uniform --warmup 5s --duration ${SECS}s --out $w/$name.json "$@" >$w/$name.log 2>&1
  kill -9 $pids
  echo $name $(jq -r '[.timeline[].latency | select(.count > 0)] as $t | ($t | map(.count) | sort) as $c | "\(.events_per_s|round)/s slowest=\($c[1]) us=\(.cpu_us_per_event*10|round/10) p50=\(.latency.p50_ms) median_p99=\($t | map(.p99_ms) | sort | .[length/2|floor]) p99=\(.latency.p99_ms) wrong=\(.wrong)"' $w/$name.json) \
    $(awk '/^keelhaul_disk_read_amp/ {if ($2 > d) d = $2} /overloaded.*compaction/ {b += $2} END {print "depth=" d, "braked_s=" b}' $w/$name.m)
}
case $1 in
half) one small 1 1GiB 6-7 "0-1 2-3 4-5" --keys 500000 --rate 23000 &
  one large 2 2GiB 26-31 "8-13 14-19 20-25" --keys 1000000 --rate 70000 & ;;
full) one all 1 2GiB 8-11 0-7 --keys 1000000 &
  OFF=DP one late-only 2 2GiB 24-27 16-23 --keys 1000000 & ;;
try) one try 1 1GiB 10-11 "4-5 6-7 8-9" --keys 5000 --rate 2000 & ;;
esac 2>/dev/null
wait; rm -rf $w
