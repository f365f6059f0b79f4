#!/bin/sh
# 16 nodes and the drill's clients share two cores, which the load overwhelms as soon as it begins. The cluster is then split for 15 s.
# Exits 1 if some shard has not served 15 s after the heal.
cd "$(dirname "$0")/../../.." && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
CGO_ENABLED=0 go build -trimpath -o "$work/" ./examples/parcelwise ./test/lab || exit 2
cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-2:], sep=",")')
out=$(taskset -c "$cores" timeout -k 10 -s INT 180 "$work/lab" drill split-directory --nodes 16 --load 1000 --rate 100 --hold 15s --seed "${SEED:-1}" --out "$work/out" 2>&1)
echo "$out"
echo "$out" | grep -q "every shard has served after the heal" || exit 2
! echo "$out" | grep -q "every shard has served after the heal.*MISSED"
