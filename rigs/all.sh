#!/bin/bash
# Eight rigs side by side on 32 cores.
c=0; for rate in 8000 12000 16000 20000; do for seed in 1 2; do $(dirname $0)/stall.sh bin keelhaul $rate $c $seed > out.$c 2>&1 & c=$((c+4)); done; done; wait; cat out.{0,4,8,12,16,20,24,28} | cut -d' ' -f2-
