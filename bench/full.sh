#!/usr/bin/env bash
# usage: bench/full.sh preload|hold [FLAG...]
#
# The whole Parcelwise load on three nodes of one large Linux machine. "preload" stores
# the population under DATA, once. "hold" restarts the nodes on that data, holds the
# target's rate, and prints the figures, the worst seconds, what the nodes used and a
# profile. It can be repeated, and the data grows. FLAGs go to keelhaul bench.
# Needs make build, curl and jq.
# PARCELWISE is the nodes' program, with its keelhaul beside it, and KEELHAUL the one that makes the load.
set -euo pipefail
step=${1:?usage: bench/full.sh preload|hold}
: "${DATA:=data/full}" "${STORED:=40000000}" "${ACTIVE:=2000000}" "${RATE:=80000}" "${SECS:=900}" "${NOTE_BYTES:=100}"
: "${SERVER_CPUS:=0-23}" "${LOAD_CPUS:=24-31}" "${NET:=127.0.1}" "${MIN_FREE_GIB:=6}"
: "${PARCELWISE:=bin/parcelwise}" "${KEELHAUL:=bin/keelhaul}"
export KEELHAUL_URL=https://$NET.1:7700 KEELHAUL_CA=$DATA/keys/ca.crt KEELHAUL_TOKEN_FILE=$DATA/keys/admin.token
operator=${PARCELWISE%/*}/keelhaul
mkdir -p "$DATA"
[ -e "$DATA/keys" ] || env -u KEELHAUL_CA -u KEELHAUL_TOKEN_FILE "$operator" keys new "$DATA/keys" >/dev/null 2>&1

nodes=()
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null' EXIT
for n in 1 2 3; do
  taskset -c "$SERVER_CPUS" "$PARCELWISE" serve --keys "$DATA/keys" --name "n$n" --machine "m$n" --data "$DATA/n$n" \
    --http "$NET.$n:7700" --listen "$NET.$n:7400" --join "$NET.1:7400" --pprof "$NET.$n:6060" >"$DATA/n$n.log" 2>&1 &
  nodes+=($!)
done
[ -e "$DATA/founded" ] || { "$operator" init --nodes 3 --wait 1m >/dev/null && touch "$DATA/founded"; }
fetch() { curl -fs --noproxy '*' --cacert "$KEELHAUL_CA" --oauth2-bearer "$(<"$KEELHAUL_TOKEN_FILE")" "$@"; }
for n in 1 2 3; do fetch --retry 90 --retry-delay 1 --retry-all-errors "https://$NET.$n:7700/readyz" >/dev/null; done

free_gib() { df -BG --output=avail "$DATA" | tr -dc 0-9; }
kept_mb() { { du -sc -BMB "$DATA"/n? 2>/dev/null || true; } | awk 'END { print $1 + 0 }'; }
written_mb() { for pid in "${nodes[@]}"; do cat "/proc/$pid/io"; done | awk '$1 == "write_bytes:" { n += $2 } END { printf "%d", n / 1e6 }'; }

# load runs keelhaul bench, and gives up rather than fill the disk.
load() {
  GOGC=400 taskset -c "$LOAD_CPUS" "$KEELHAUL" bench "$@" --stored "$STORED" >"$DATA/load.log" 2>&1 &
  local pid=$!
  while kill -0 $pid 2>/dev/null; do
    [ "$(free_gib)" -ge "$MIN_FREE_GIB" ] || { echo "stopped: less than $MIN_FREE_GIB GiB of disk is free" && exit 1; }
    sleep 1
  done
  wait $pid || { tail -n 5 "$DATA/load.log" && exit 1; }
  tail -n 1 "$DATA/load.log"
}

# syncs prints the first node's mean sync time, and the share of its syncs above some bounds.
syncs() {
  fetch "$KEELHAUL_URL/metrics" | awk -F '[" ]' '
    /^keelhaul_disk_sync_duration_seconds_bucket/ && $2 + 0 >= 0.004 && $2 + 0 < 0.3 { bound[n++] = $2; within[$2] = $NF }
    /^keelhaul_disk_sync_duration_seconds_sum/ { sum = $NF }
    /^keelhaul_disk_sync_duration_seconds_count/ { count = $NF }
    END {
      printf "syncs: %d, mean %.2f ms; over", count, 1000 * sum / count
      for (i = 0; i < n; i += 2) printf " %g ms %.2f%%", 1000 * bound[i], 100 - 100 * within[bound[i]] / count
      print ""
    }'
}

# settle waits until the stores have done the compactions that the preload left them.
settle() {
  local was
  until [ "$(written_mb)" -le $((${was:--9} + 8)) ]; do was=$(written_mb) && sleep 5; done
}

hold() {
  { sleep $((SECS * 3 / 4)) && fetch "https://$NET.1:6060/debug/pprof/profile?seconds=$((SECS / 20 + 1))" -o "$DATA/cpu.prof"; } &
  load --rate "$RATE" --duration "${SECS}s" --warmup 5s --keys "$ACTIVE" --touch --max-key-rate 200 --cold 1 \
    --note-bytes "$NOTE_BYTES" --out "$DATA/result.json" "$@"
  jq -r '
    "events \(.counts.all_events), p99 before leaving \(.departure.p99_ms) ms",
    (.timeline | map(.latency + {second}) | sort_by(-.p99_ms) |
      "seconds with p99 over 25 ms: \(map(select(.p99_ms > 25)) | length) of \(length), median p99 \(.[length / 2 | floor].p99_ms)",
      "worst seconds (second:p99): \(.[:8] | map("\(.second):\(.p99_ms | round)") | join(" "))")' "$DATA/result.json"
  go tool pprof -top -cum "$DATA/cpu.prof" 2>/dev/null | awk -v lines="${PROFILE_LINES:-30}" '
    NR > 7 && $6 !~ /func[0-9]|gowrap|systemstack|pprof\.Do/ && lines-- > 0 { sub(/.*\//, "", $6); gsub(/[(*)]/, "", $6); printf "%s %.0f%%, ", $6, $5 }
    END { print "" }'
}

before=$(kept_mb)
case $step in
  preload) load preload && settle ;;
  hold) hold "${@:2}" ;;
  *) echo "unknown step $step" && exit 2 ;;
esac
syncs
echo "all nodes: $before MB before, $(kept_mb) MB after, $(written_mb) MB written; $(free_gib) GiB free"
echo "peak MiB: $(for pid in "${nodes[@]}"; do awk '$1 == "VmHWM:" { printf "%d ", $2 / 1024 }' "/proc/$pid/status"; done)"
