#!/bin/bash
n=$(($(cat /tmp/run 2>/dev/null || echo 0) + 1)); echo $n >/tmp/run
V="A=1 PIPE=1 RAN=1 RAN=1,WAIT=1 RAN=1,WAIT=1,PIPE=1 RAN=1,WAIT=1,NOCAUTION=1,PIPE=1 RAN=1,WAIT=1,QUANTUM=1,PIPE=1 RAN=1,WAIT=1,ROUND=1us,FORGIVE=1,PIPE=1"
short() { sed -E 's/RAN/R/; s/WAIT/W/; s/PIPE/P/; s/NOCAUTION/N/; s/QUANTUM/Q/; s/ROUND=?u?s,FORGIVE/none/; s/ p50//; s/ max//; s/ p99//; s/read /r/'; }
case $n in
1) HOPS=1 DIR=. INIT="--shards 42" DOWN=1 LABEL=8core rigs/fan.sh bin 3 4 130000 "0-7 8-15 16-23" 24-31
   HOPS=1 DIR=. DOWN=1 LABEL=zone rigs/fan.sh bin 9 1 100000 "0-2 3-5 6-8 9-11 12-14 15-17 18-20 21-23 24-26" 27-31;;
2) HOPS=1 DIR=. LABEL=24 rigs/fan.sh bin 24 8 40000 "$(seq -s' ' 0 23)" 24-31
   HOPS=1 DIR=. LABEL=thin8 INIT="--shards 42" rigs/fan.sh bin 3 12 16500 "0-7 8-15 16-23" 24-31
   HOPS=1 DIR=. LABEL=3 rigs/fan.sh bin 3 1 5000 "0 1 2" 24-31;;
3|4) rigs/matrix.sh 12000 "one all" $n $V | short;;
*) rigs/matrix.sh 15000 "one all" $n $V | short;;
esac 2>&1
