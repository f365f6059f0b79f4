#!/bin/bash
# usage: model.sh VARIANT...   For each scenario: the mean of the limit, the p99 and the longest wait, and thousands refused.
for v in "$@"; do ( echo "$v: $(cd client; env ${v//,/ } SEEDS=${SEEDS:-4} GOMAXPROCS=1 GOGC=400 /dev/shm/sc-model -test.run TestZModel | awk '/^RES/{k=substr($2,1,1); n[k]++; i[k]+=$4; p[k]+=$8; m[k]+=$10; r[k]+=$14} END{for(k in n) printf "%s(%.1f) %.1f/%.1f r%.1f\n", k, i[k]/n[k], p[k]/n[k], m[k]/n[k], r[k]/n[k]/1000}' | sort | tr '\n' '|')" ) & done; wait
