#!/bin/bash
# run.sh [-n COUNT] [-profiles DIR] [CASE...] times mail, timers and calls beside a client's sends, on three nodes. See main.go.
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$work"' EXIT
go build -o "$work/" ./bench/mail ./cmd/keelhaul
for i in 0 1 2; do
	"$work/mail" serve --name n$i --data "$work/$i" --machine m$i --insecure \
		--listen 127.0.0.1:70${i}0 --http 127.0.0.1:770$i --pprof 127.0.0.1:780$i --join 127.0.0.1:7000 2>"$work/log$i" &
done
"$work/keelhaul" init --nodes 3 >/dev/null 2>&1
"$work/mail" "$@"
