#!/bin/bash
n=$(($(cat /tmp/run 2>/dev/null || echo 0) + 1)); echo $n >/tmp/run
zone() { DIR=. DOWN=1 LABEL=zone rigs/fan.sh bin 9 1 100000 "0-2 3-5 6-8 9-11 12-14 15-17 18-20 21-23 24-26" 27-31; }
fan() { DIR=. LABEL=24 rigs/fan.sh bin 24 8 40000 "$(seq -s' ' 0 23)" 24-31; }
cd ../candidate
export SECS=43
case $n in
1) VARIANTS="- s o u 4 d Mr" zone;;
2) VARIANTS="- l e c m M Xr" zone;;
3) VARIANTS="- s u 4 d c Mr" fan;;
4) VARIANTS="- S u C Mr e sd" zone;;
*) for m in one all; do c=0
 for seed in $n 1$n 2$n 3$n; do for v in ../start/bin bin; do LABEL=${v#../} rigs/stall.sh $v $v 12000 $c $m $seed | sed -E 's/unsent 0 wrong 0 429.425//; s/start.bin/old/; s/^bin/new/' & c=$((c+4)); done; done | sort -k4,4 -k1,1r; done;;
esac 2>&1
