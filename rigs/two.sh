#!/bin/bash
r=$(dirname $0); echo >> count; k=$(wc -l < count)
export SECS=4
[ $k = 1 ] && top=uniform:1024
GATHER=500 TOP=$top timeout 50 $r/http.sh uniform:1024 zipf:1024 zipf:256 || exit 1
if [ $(basename $PWD) = candidate ]; then
 g=$(echo 0 250 1000 | cut -d' ' -f$k); echo g$g; GATHER=$g timeout 30 $r/http.sh uniform:1024 zipf:256
elif [ $k = 2 ]; then echo procs4; GOMAXPROCS=4 timeout 30 $r/http.sh uniform:1024 zipf:256
fi
