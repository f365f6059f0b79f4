#!/usr/bin/env bash
# usage: bench/strain.sh SCENARIO [ARG...], after make build
# Starts three nodes on 127.82.NET.*, strains them, and prints one line of figures last.
#   overload client|http [FLAG...]   saturate, then offer three times that; FLAGs go to keelhaul bench
#   flood                            the same by HTTP, from clients that do not slow down or retry
#   fault KILL|STOP                  saturate, then signal a node under half of that
#   soak DURATION                    saturate, with a RETENTION of three minutes; compare the full store with the empty one
# Settings: SERVER_CPUS, LOAD_CPUS, MEMORY (a node's), NET, BIN.
set -euo pipefail
: "${SERVER_CPUS:=0,1}" "${LOAD_CPUS:=2-5}" "${MEMORY:=1GiB}" "${NET:=0}" "${BIN:=bin}"
work=$(mktemp -d) node=()
trap 'exec 2>/dev/null; kill -9 $(jobs -p) || true; wait; rm -rf "$work"' EXIT
ulimit -n "$(ulimit -Hn)"

url() { echo "http://127.82.$NET.$1:7700"; }
start() { # flags of init
  for n in 1 2 3; do
    taskset -c "$SERVER_CPUS" "$BIN/parcelwise" serve --insecure --name "n$n" --machine "m$n" --data "$work/$n" --memory "$MEMORY" \
      --http "127.82.$NET.$n:7700" --listen "127.82.$NET.$n:7710" --join "127.82.$NET.1:7710,127.82.$NET.2:7710" >"$work/$n.log" 2>&1 &
    node[n]=$!
  done
  "$BIN/keelhaul" --url "$(url 1)" init --nodes 3 "$@" >/dev/null 2>&1
  sleep 4 # for the shards to reach their hosts
  leads=$(metric replication_leads_total)
}
bench=(taskset -c "$LOAD_CPUS" "$BIN/keelhaul" --url "$(url 1),$(url 2),$(url 3)" bench --distribution uniform)
metric() { # the sum over the nodes of all series that match
  for n in 1 2 3; do curl -fsm 10 --noproxy '*' "$(url $n)/metrics"; done | awk -v p="^keelhaul_$1" '$1 ~ p { s += $2 } END { printf "%.0f", s }'
}
figure() { tail -n 1 | tr ' ' '\n' | sed -n "s/^$1=//p"; }
saturation() { "${bench[@]}" --warmup 4s --duration 8s "$@" 2>/dev/null | figure events_per_s; }
# An empty store is faster than one that compacts, so saturation is taken before and after.
share() { echo "saturation=$1,$2 goodput=$3 percent=$((200 * $3 / ($1 + $2)))"; }
recovery() { # p99 in each of the next five seconds, under a light load
  echo "p99_ms_after=$("${bench[@]}" --rate 500 --warmup 0s --duration 6s 2>&1 | awk '$1 ~ /^[1-5]s$/ { print $4 }' | paste -sd,)"
}
proc() { for pid in "${node[@]}"; do awk -v k="$2:" '$1 == k { print $2 }' "/proc/$pid/$1"; done; } # FILE KEY
health() {
  echo "peak_rss_mib=$(($(proc status VmHWM | sort -n | tail -n 1) >> 10))" \
    "new_leads=$(($(metric replication_leads_total) - leads)) deaths=$(cat "$work"/?.log | grep -c 'nodes are down' || true)"
}

overload() {
  local via=$1 deep=4096 window=400000
  [ "$via" = client ] || deep=1024 window=${CONNECTIONS:-16000}
  start
  local full=$(saturation --via "$via" --window $deep "${@:2}")
  "${bench[@]}" --via "$via" --rate $((3 * full)) --window "$window" --warmup 0s --duration 1m "${@:2}" >"$work/flood" 2>&1 &
  local flood=$!
  sleep 21
  kill -9 $flood # what it still holds is no longer offered
  wait $flood 2>/dev/null || true
  local after=$(recovery)
  local good=$(awk '$1 ~ /^[0-9]+s$/ && $1 + 0 <= 20 { s += $2; n++ } END { printf "%.0f", s / n }' "$work/flood")
  awk '$1 ~ /^[0-9]+s$/ { printf "%s ", $2 } END { print "" }' "$work/flood" >&2
  local later=$(saturation --via "$via" --window $deep "${@:2}")
  echo "$(share "$full" "$later" "$good")" \
    "http_429=$(metric 'http_requests_total.*429') sends_503=$(metric 'http_sends_total.*unavailable')" \
    "sends_425=$(metric 'http_sends_total.*predecessor') $(health) $after"
}

flood() {
  go build -C bench/peers -buildvcs=false -o "$work/peerbench" .
  start
  local flood=(taskset -c "$LOAD_CPUS" "$work/peerbench" flood -addrs "$(echo 127.82."$NET".{1,2,3}:7700)")
  local full=$("${flood[@]}" -for 8s | figure events_per_s)
  local result=$("${flood[@]}" -for 16s -rate $((3 * full)) -conns "${CONNECTIONS:-16000}")
  local after=$(recovery)
  local later=$("${flood[@]}" -for 8s | figure events_per_s)
  echo "$(share "$full" "$later" "$(figure events_per_s <<<"$result")") ${result#* } $(health) $after"
}

fault() {
  start
  local half=$(($(saturation) / 2))
  (sleep 6 && kill "-$1" "${node[1]}") &
  "${bench[@]}" --rate $half --duration 14s >"$work/run" 2>&1 || true
  grep -E '^ +[0-9]+s ' "$work/run" >&2
  echo "rate=$half max_ms=$(figure max_ms <"$work/run") unsent=$(figure unsent <"$work/run") wrong=$(figure wrong <"$work/run")"
}

soak() {
  start --retention "${RETENTION:-3m}"
  "${bench[@]}" --duration "$1" > >(tee "$work/soak") 2>&1 &
  local load=$!
  while sleep 60 && kill -0 $load 2>/dev/null; do echo "disk_mib=$(($(metric disk_used_bytes) >> 20)) $(health)"; done
  wait $load
  # The store is empty in the first half minute. In the last third it must be full, and expiring.
  local rates=$(awk '$1 ~ /^[0-9hm]+s$/ { rate[++n] = $2; if ($1 !~ /[hm]/ && $1 + 0 <= 30) first = n }
    function mean(from, to,  i, s) { for (i = from; i <= to; i++) s += rate[i]; return s / (to - from + 1) }
    END { empty = mean(1, first); full = mean(int(2 * n / 3), n - 1); printf "empty=%.0f full=%.0f percent=%.0f", empty, full, 100 * full / empty }' "$work/soak")
  echo "$rates wrong=$(figure wrong <"$work/soak") disk_mib=$(($(metric disk_used_bytes) >> 20)) $(health)"
}

case ${1:-} in
  overload | flood | fault | soak) "$@" ;;
  *) sed -n '2,8p' "$0" >&2 && exit 2 ;;
esac
