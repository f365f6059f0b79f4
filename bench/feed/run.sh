#!/bin/bash
# run.sh STEP... measures the feed on three fresh nodes for each step, and prints a line for it. Run "make build" first.
#
#   none     the saturating load, without a feed
#   unread   with a feed that nobody reads
#   read     with a reader that follows it
#   states   with a reader that asks for states too
#   greedy   with 16 that ask for the oldest 10,000 turns and their states, again and again
#   backlog  after "unread", how fast each client catches up; this needs Python, and the TypeScript client built
#
# NODE_CORES has three lists for taskset, one a node, and LOAD_CORES one, which readers share. LOAD has more flags for "keelhaul bench".
# PARTS is how many parts the reader that follows has.
set -euo pipefail
cd "$(dirname "$0")/../.."
all=0-$(($(nproc) - 1))
read -ra node_cores <<<"${NODE_CORES:-$all $all $all}"
load_cores=${LOAD_CORES:-$all}
urls=http://127.0.0.1:7700,http://127.0.0.1:7701,http://127.0.0.1:7702
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
go build -o "$work/read" ./bench/feed

client() { taskset -c "$load_cores" "$@"; }

backlog() {
	echo "  go:           $(client "$work/read" -url $urls)"
	echo "  go, 1000:     $(client "$work/read" -url $urls -limit 1000)"
	echo "  go, states:   $(client "$work/read" -url $urls -states)"
	echo "  go, copy:     $(client "$work/read" -url $urls -start copy)"
	echo "  python:       $(PYTHONPATH=clients/python/src client python3 -c '
import sys, time, keelhaul
began, pages = time.monotonic(), keelhaul.Client(sys.argv[1].split(",")).feed("shipment", "account", until_caught_up=True)
print(f"records_per_s={sum(len(page.changes) for page in pages) / (time.monotonic() - began):.0f}")' $urls)"
	echo "  typescript:   $(client node --input-type=module -e '
import { Client } from "./clients/typescript/dist/index.js";
let [began, records] = [performance.now(), 0];
const pages = new Client({ urls: process.argv[1].split(",") }).feed(["shipment", "account"], { untilCaughtUp: true });
for await (const page of pages) records += page.changes.length;
console.log(`records_per_s=${Math.round((1000 * records) / (performance.now() - began))}`)' $urls)"
	local began=${EPOCHREALTIME/./} lines
	lines=$(client bin/keelhaul feed shipment account --url $urls | wc -l)
	echo "  command:      records_per_s=$((lines * 1000000 / (${EPOCHREALTIME/./} - began)))"
}

for step; do
	flag=--feed reader=
	[ "$step" != none ] || flag=
	running=()
	for i in 0 1 2; do
		taskset -c "${node_cores[i]}" "${PROGRAM:-bin/parcelwise}" serve --name n$i --data "$work/data/$i" --machine m$i --insecure $flag \
			--listen 127.0.0.1:70${i}0 --http 127.0.0.1:770$i --join 127.0.0.1:7000 2>"$work/log$i" &
		running+=($!)
	done
	bin/keelhaul init --url $urls --nodes 3 >/dev/null 2>&1
	until bin/keelhaul status --url $urls >/dev/null 2>&1; do sleep 0.3; done
	if [ "$step" = read ] || [ "$step" = states ]; then
		taskset -c "$load_cores" "$work/read" -url $urls -follow -parts "${PARTS:-1}" -states="$([ "$step" = states ] && echo 1 || echo 0)" >"$work/reader" &
		reader=$!
	fi
	for i in $([ "$step" != greedy ] || seq 16); do
		while :; do
			client curl -so /dev/null 127.0.0.1:770$((i % 3))/v1/feed -d '{"types": ["shipment"], "states": true, "limit": 10000}' || break
		done &
		running+=($!)
	done
	figures=$(client bin/keelhaul bench --url $urls --distribution uniform --warmup 2s --duration 8s ${LOAD:-} 2>/dev/null | tail -1)
	if [ -n "$reader" ]; then
		kill -INT $reader
		wait $reader
		figures+=" $(cat "$work/reader")"
	fi
	echo "$step: $figures"
	[ "$step" != backlog ] || backlog
	grep -h "level=ERROR\|^panic" "$work"/log? | head -5 >&2 || true
	{ kill -KILL "${running[@]}" && wait; } 2>/dev/null
	rm -rf "$work/data"
done
