#!/bin/sh
# One node of three shares a processor with two busy loops, and must shed hosting within a minute.
# This is the audit's plan slow-host. It was seen to fail on two and on three cores of a busy machine.
# Exits 1 if the node sheds nothing.
cd "$(dirname "$0")/../../.." && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
CGO_ENABLED=0 go build -trimpath -o "$work/" ./examples/parcelwise ./cmd/keelhaul ./test/audit ./test/audit/depot || exit 2
out=$("$work/audit" -bin "$work" -out "$work/out" -seed "${SEED:-1}" slow-host 2>&1)
echo "$out"
echo "$out" | grep -q "sends answered 200" || exit 2
! echo "$out" | grep -q "a slow node sheds hosting"
