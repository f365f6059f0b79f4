#!/bin/sh
# One token floods three nodes of 256 MiB with states and replies of 1 MiB, while another sends 50 fees a second.
# This is the audit's plan flood-large. It was seen to fail on three cores.
# Exits 1 if more than one in a hundred of the second token's sends are not served.
cd "$(dirname "$0")/../../.." && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
CGO_ENABLED=0 go build -trimpath -o "$work/" ./examples/parcelwise ./cmd/keelhaul ./test/audit ./test/audit/depot || exit 2
out=$("$work/audit" -bin "$work" -out "$work/out" -seed "${SEED:-1}" flood-large 2>&1)
echo "$out"
echo "$out" | grep -q "sends answered 200" || exit 2
! echo "$out" | grep -q "of the light caller's sends were not served"
