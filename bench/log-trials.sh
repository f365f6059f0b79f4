#!/usr/bin/env bash
# usage: bench/log-trials.sh 'DESIGN...' [FLAG...]     See journal 690. FLAGs go to keelhaul bench.
#
# Loads three nodes under each design, kills all, and times their start. The bytes are those that the machine's
# devices took after the warm-up, for each event and replica.
read -ra cores <<<"${CORES:-0-7 8-15 16-23 24-31}"
bin=${BIN:-bin} warm=${WARM:-12} measured=${MEASURED:-10}
[ -x "$bin/keelhaul" ] && mkdir -p "${DATA:=data}" || exit
export KEELHAUL_URL=http://127.69.0.1:7700,http://127.69.0.2:7700,http://127.69.0.3:7700
start() {
  nodes=()
  for n in 0 1 2; do
    KEELHAUL_TRY=$design taskset -c "${cores[n]}" "$bin/parcelwise" serve --insecure --name n$n --machine m$n --zone z$n --data "$dir/$n" \
      --http 127.69.0.$((n + 1)):7700 --listen 127.69.0.$((n + 1)):7400 --join 127.69.0.1:7400,127.69.0.2:7400 --memory "${MEMORY:-4GiB}" >>"$dir/$n.log" 2>&1 &
    nodes+=($!)
  done
}
stop() { kill -9 "${nodes[@]}"; wait "${nodes[@]}"; } 2>/dev/null
written() { awk '$3 ~ /^(vd.|sd.|nvme.n.)$/ { n += $10 } END { printf "%.0f", n * 512 }' /proc/diskstats; }
for design in $1; do
  dir=$(mktemp -dp "$DATA")
  start
  "$bin/keelhaul" init --nodes 3 --wait 1m >/dev/null 2>&1
  begin=$(($(date +%s) + ${LEAD:-2}))
  GOGC=400 taskset -c "${cores[3]}" "$bin/keelhaul" bench --start $begin --warmup "${warm}s" --duration "${measured}s" --random-ids \
    --ledger "$dir/ledger" "${@:2}" >"$dir/load" 2>&1 &
  load=$!
  sleep "$(awk "BEGIN { print $begin + $warm - $(date +%s.%N) }")"
  before=$(written) && sleep "$measured" && bytes=$(($(written) - before))
  wait $load
  stop
  killed=$(date +%s%N)
  start
  for n in 1 2 3; do
    for _ in {1..1500}; do curl -sf 127.69.0.$n:7700/readyz >/dev/null && break; sleep 0.02; done
  done
  ready=$((($(date +%s%N) - killed) / 1000000))
  "$bin/keelhaul" bench check "$dir/ledger" >"$dir/check" 2>&1 && checked=whole || checked="LOST($(tail -n 1 "$dir/check" | cut -c-80))"
  stop
  tail -n 1 "$dir/load" | awk -F'[ =]' -v design="$design" -v bytes="$bytes" -v seconds="$measured" -v rest="start $ready ms, $checked" \
    '{ printf "%s: %d/s, p50 %s, p99 %s, %s us, %d B, %s, %s\n", design, $2, $4, $6, $12, bytes / 3 / seconds / $2, $NF " wrong", rest }'
  rm -rf "$dir"
done
