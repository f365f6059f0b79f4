#!/usr/bin/env bash
# Times the bulk commands on three local nodes, and checks their result: bench/bulk.sh [ACTORS]. Run make build first.
set -euo pipefail
actors=${1:-1000000}
dir=$(mktemp -d)
bin/parcelwise dev --data "$dir/data" --http 127.0.0.1:7750 >"$dir/log" 2>&1 &
trap 'kill $!; wait; rm -rf "$dir"' EXIT
export KEELHAUL_URL=127.0.0.1:7750 TIMEFORMAT='  %R s; the command itself used %U + %S s of CPU'
seq "$actors" | awk 'BEGIN { print "box,receipt,cents" } { printf "MSKU%07d,%08x%08x,%d\n", $1, rand() * 2^31, rand() * 2^31, 1 + $1 % 900 }' >"$dir/payments.csv"
until bin/keelhaul status --check >/dev/null 2>&1; do kill -0 $!; sleep 0.5; done

timed() { echo "$1"; time bin/keelhaul "$@" 2>"$dir/progress" || { tail "$dir/progress"; exit 1; }; }
timed import shipment payment "$dir/payments.csv" --key-field box --id-field receipt
timed import shipment payment "$dir/payments.csv" --key-field box --id-field receipt
timed send-all shipment carrier_event '{"code": "rerouted"}' --id fix-1
timed export shipment --output "$dir/shipments.jsonl"
test "$(grep '"events":2,"status":"rerouted"' "$dir/shipments.jsonl" | sort -u | wc -l)" -eq "$actors"
test "$(wc -l <"$dir/shipments.jsonl")" -eq "$actors"
echo "Each actor has had both messages once."
