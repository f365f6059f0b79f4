#!/usr/bin/env bash
# usage: bench/deep.sh [LOAD...], after make build
#
# Measures a store that is far larger than the memory that it may use. Three nodes with TLS first store STORED
# shipments, and give AGED of them 130 events each: more ids than a head keeps track of. Then each LOAD runs in turn:
#   warm   500,000 active shipments, and a tenth of the events for stored ones; the kernel may cache the files
#   cold   the same, but the store's files are dropped from the kernel's cache twice a second
#   aged   likewise, and every event has a new id for an aged shipment, so that it is looked for in the runs' filters
# LOAD:RATE keeps to that rate, and a plain one saturates. Prints a line for each. Needs jq and GNU dd.
# Settings: STORED, AGED, MEMORY (a node's), SECS, NODE_CPUS (three lists), LOAD_CPUS, DATA, NET, BIN.
# By default it wants 9 idle cores, 25 GB of disk and about 20 minutes.
set -euo pipefail
: "${STORED:=20000000}" "${AGED:=250000}" "${MEMORY:=512MiB}" "${SECS:=30}" "${NODE_CPUS:=0-1 2-3 4-5}" "${LOAD_CPUS:=6-8}"
: "${DATA:=data}" "${NET:=127.85.0}" "${BIN:=bin}"
[ $# -gt 0 ] || set -- warm cold aged
for load; do [[ $load =~ ^(warm|cold|aged)(:[0-9]+)?$ ]] || { sed -n '2,/^set /s/^# \?//p' "$0" && exit 2; }; done
mkdir -p "$DATA"
work=$(mktemp -dp "$DATA") n=0
trap 'exec 2>/dev/null; kill -9 $(jobs -p) || true; wait; rm -rf "$work"' EXIT

unset KEELHAUL_CA KEELHAUL_TOKEN_FILE
"$BIN/keelhaul" keys new "$work/keys" >/dev/null 2>&1
export KEELHAUL_CA=$work/keys/ca.crt KEELHAUL_TOKEN_FILE=$work/keys/admin.token
export KEELHAUL_URL=https://$NET.1:7700,https://$NET.2:7700,https://$NET.3:7700
for cpus in $NODE_CPUS; do
  n=$((n + 1))
  taskset -c "$cpus" "$BIN/parcelwise" serve --keys "$work/keys" --name "n$n" --machine "m$n" --data "$work/$n" --memory "$MEMORY" \
    --http "$NET.$n:7700" --listen "$NET.$n:7400" --join "$NET.1:7400,$NET.2:7400" >"$work/$n.log" 2>&1 &
done
"$BIN/keelhaul" init --nodes 3 --wait 1m >/dev/null

bench() { GOGC=400 taskset -c "$LOAD_CPUS" "$BIN/keelhaul" bench "$@" >"$work/load.log" 2>&1 || { tail -n 3 "$work/load.log" >&2 && exit 1; }; }
uncache() {
  while sleep 0.5; do # a merge may remove a file meanwhile
    find "$work" \( -name '*.run' -o -name '*.sst' \) 2>/dev/null |
      taskset -c "$LOAD_CPUS" xargs -I{} dd if={} iflag=nocache count=0 status=none 2>/dev/null || true
  done
}

bench preload --stored "$STORED"
bench preload --stored "$AGED" --events 130
echo "stored=$STORED aged=$AGED memory=$MEMORY node_mib=$(du -sm "$work/1" 2>/dev/null | cut -f1)"
for load; do
  flags=(--keys 500000 --stored "$STORED" --cold 10)
  [[ $load != aged* ]] || flags=(--keys 1000 --stored "$AGED" --cold 100)
  [[ $load != *:* ]] || flags+=(--rate "${load#*:}")
  dropping=
  [[ $load == warm* ]] || { uncache & dropping=$!; }
  bench --random-ids --distribution uniform --warmup 8s --duration "${SECS}s" --out "$work/result" "${flags[@]}"
  [ -z "$dropping" ] || kill "$dropping"
  jq -r --arg load "$load" '"load=\($load) events_per_s=\(.events_per_s | round) cpu_us=\(.cpu_us_per_event | round) " +
    "p50_ms=\(.latency.p50_ms | round) p99_ms=\(.latency.p99_ms | round) unsent=\(.counts.unsent) wrong=\(.wrong)"' "$work/result"
done
