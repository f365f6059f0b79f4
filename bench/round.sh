#!/bin/bash
n=$(cat /tmp/round 2>/dev/null || echo 0); echo $((n+1)) >/tmp/round
if ((n<2)); then
 (taskset -c 0-11 bench/mail/run.sh -n 1000000 timers-and-sends 2>&1 | tail -3) &
 for k in 1 2; do bench/variant.sh 16 4 4 8 "HOT=1" --distribution hot --warmup 2s --duration 6s;  BIN=bin/nopgo bench/variant.sh 16 4 4 8 "HOT=nopgo" --distribution hot --warmup 2s --duration 6s; done; wait
fi
bench/variant.sh 0 0 32 8 "SAT=1" --distribution uniform --warmup 4s --duration 8s
((n%2)) && BIN=bin/nopgo bench/variant.sh 0 0 32 8 "SAT=nopgo" --distribution uniform --warmup 4s --duration 8s
true
