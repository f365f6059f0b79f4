#!/bin/bash
# variants are named by what is taken out
set -e; W=${W:-/tmp/xp}; mkdir -p $W; export CGO_ENABLED=0
go build -o $W/keelhaul ./cmd/keelhaul
for v in "$@"; do
  for p in ${v//-/ }; do [ $p = all ] || patch -sp1 < xp/$p.patch; done
  go build -o $W/$v ./examples/parcelwise
  for p in $(echo ${v//-/ } | tr ' ' '\n' | tac); do [ $p = all ] || patch -Rsp1 < xp/$p.patch; done
done
