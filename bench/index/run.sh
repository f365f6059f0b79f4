#!/bin/bash
# run.sh STEP... measures Parcelwise's index on three nodes. Run "make build" first. The steps go on from one another:
#
#   plain, indexed  start the nodes, or restart them, without or with the index
#   wipe            stop them, and delete their data
#   fill            give SHIPMENTS shipments their statuses, ten million by default
#   built           wait until the index is ready, and say how long that took
#   query           time some queries
#   load            the saturating load; LOAD has more flags for "keelhaul bench"
#   both            the queries during that load
#
# So "indexed fill query" times queries, and "plain load wipe indexed load" shows what the index costs a send.
# NODE_CORES has three lists for taskset, one a node, and LOAD_CORES one. SERVE and INIT have more flags for those commands.
set -euo pipefail
cd "$(dirname "$0")/../.."
all=$(taskset -cp $$ | cut -d' ' -f6)
read -ra node_cores <<<"${NODE_CORES:-$all $all $all}"
urls=http://127.0.0.1:7700,http://127.0.0.1:7701,http://127.0.0.1:7702
work=$(mktemp -d) running=()
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
go build -o "$work/index" ./bench/index

client() { taskset -c "${LOAD_CORES:-$all}" "$@"; }
index() { client "$work/index" -url $urls -shipments "${SHIPMENTS:-10000000}" "$@"; }
load() { client bin/keelhaul bench --url $urls --random-ids --warmup 2s --duration 8s ${LOAD:-} 2>/dev/null | tail -1; }

stop() {
	[ ${#running[@]} = 0 ] || { kill -KILL "${running[@]}" && wait; } 2>/dev/null
	running=()
}

start() {
	local fresh=
	stop
	[ -d "$work/data" ] || fresh=yes
	for i in 0 1 2; do
		taskset -c "${node_cores[i]}" bin/parcelwise serve --name n$i --data "$work/data/$i" --machine m$i --insecure "$@" ${SERVE:-} \
			--listen 127.0.0.1:70${i}0 --http 127.0.0.1:770$i --join 127.0.0.1:7000 2>"$work/log$i" &
		running+=($!)
	done
	[ -z "$fresh" ] || bin/keelhaul init --url $urls --nodes 3 ${INIT:-} >/dev/null 2>&1
	until bin/keelhaul status --url $urls >/dev/null 2>&1; do sleep 0.3; done
}

for step; do
	began=$SECONDS
	case $step in
	plain) start && mode=$step ;;
	indexed) start --index && mode=$step ;;
	wipe) stop && rm -rf "$work/data" ;;
	fill) index -fill && echo "$mode fill: $((SECONDS - began)) s, $(du -sm "$work/data" | cut -f1) MiB" ;;
	built) bin/keelhaul find shipment status --eq lost --url $urls --timeout 1h >/dev/null && echo "built: $((SECONDS - began)) s" ;;
	query) index ;;
	load) echo "$mode load: $(load)" ;;
	both) { sleep 2 && index -rounds 5; } & echo "load beside queries: $(load)" && wait $! ;;
	*) echo "there is no step $step" >&2 && exit 2 ;;
	esac
done
