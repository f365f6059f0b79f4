#!/bin/bash
n=$(cat /tmp/round 2>/dev/null || echo 0); echo $((n+1)) >/tmp/round
pair() { a=$1 b=$2 s=$3; shift 3; bench/variant.sh $((n/2%2*16)) 4 4 $s "$a" "$@" & bench/variant.sh $((16-n/2%2*16)) 4 4 $s "$b" "$@"; wait; }
tail="--rate 90000 --keys 2000000 --max-key-rate 200 --warmup 10s --duration 13s"
if ((n%2==0)); then
 pair "UNPACKED=32768 GOGC=100" "UNPACKED=4096 GOGC=400" 12 $tail
 pair "UNPACKED=4096 GOGC=100" "UNPACKED=4096 GOGC=400 MINQ=48" 12 $tail
else
 pair "CONVOY=0" "CONVOY=16" 72 --rate 40000 --keys 2000000 --max-key-rate 200 --warmup 5s --duration 8s
 v=("UNPACKED=32768 GOGC=100" "UNPACKED=32768 GOGC=400" "UNPACKED=4096 GOGC=400")
 PROF=/tmp/p bench/variant.sh 0 0 32 8 "${v[n/2]}" --distribution uniform --warmup 4s --duration 10s
 o=("-cum -nodecount=62 -hide=func[0-9]|-range|HTTP" "-nodecount=55" "-cum -nodecount=60 -focus=workers..work|SendBatch|settle -hide=func[0-9]|-range|HTTP|gateway|quarantine")
 go tool pprof -top ${o[n/2]} bin/parcelwise /tmp/p[123] 2>/dev/null | awk -v k=$((n==3?2:5)) 'NR>7{sub(/.*\//,"",$6);gsub(/[(*)]|runtime\./,"",$6);printf "%.1f %s;",$k,substr($6,length($6)>24?length($6)-21:1)}' | head -c 1650
fi
