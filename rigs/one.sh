#!/bin/bash
r=$(dirname $0); echo >> count; k=$(wc -l < count)
c=0; for rate in 18000 22000 26000 32000; do $r/pause.sh $rate $c > out.$c 2>&1 & c=$((c+4)); done; wait; cat out.{0,4,8,12}
export SECS=4
case $(basename $PWD):$k in
 start:1) TOP=uniform:1024 $r/http.sh uniform:1024 zipf:1024 zipf:256;;
 start:2) echo procs4; GOMAXPROCS=4 TOP=uniform:1024 $r/http.sh uniform:1024 zipf:256;;
 start:3) $r/http.sh uniform:1024 uniform:256 uniform:4096;;
 *:1) echo g500; GATHER=500 TOP=uniform:1024 $r/http.sh uniform:1024 zipf:1024 zipf:256;;
 *:2) for g in 0 250; do echo g$g; GATHER=$g $r/http.sh uniform:1024 zipf:256; done;;
 *:3) echo g1000; GATHER=1000 $r/http.sh uniform:1024 zipf:256; echo g250 procs4;  GOMAXPROCS=4 $r/http.sh uniform:1024 zipf:256;;
esac
