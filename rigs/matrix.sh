#!/bin/bash
# usage: matrix.sh RATE "MODES" SEED VARIANT...  Plays all variants at once, four cores each.
rate=$1 modes=$2 seed=$3; shift 3
for m in $modes; do c=0
 for v in "$@"; do env LABEL="$v" ${v//,/ } $(dirname $0)/stall.sh bin bin $rate $c $m $seed | sed 's/unsent 0 wrong 0 429.425//; s/=1//g' & c=$((c+4)); done | sort; wait
done
