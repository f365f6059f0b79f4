n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n
plan=(PSB M C P S B); [ -f /tmp/others ] && plan=(PSB M C PSBM PSBC PSBMC); v=${plan[$n]}
rm -rf /tmp/w; mkdir -p /tmp/w/bin
case $v in *M*) cp /tmp/b/nomerges /tmp/w/bin/parcelwise;; *) cp /tmp/b/parcelwise /tmp/w/bin/;; esac
case $v in *C*) cp /tmp/b/oldclient /tmp/w/bin/keelhaul;; *) cp /tmp/b/keelhaul /tmp/w/bin/;; esac
sed 's/--duration 50s/--duration 50s/; s|^grep -q .met.*|cp -r $dir/*.log $dir/result .|' /tmp/b/zone.sh > /tmp/w/z.sh
rm -rf bin; cp -r /tmp/w/bin /tmp/w/z.sh .; OFF=$v bash z.sh 100000 >out 2>&1
jq -c '[.timeline[30:50][].latency.p99_ms|round]' result
cat [0-8].log | grep -E 'moving host|giving a node|writes waited|took over' | sort | tail -n 45 | sed -E 's/.*T..:(..:....)[^ ]* .*msg="(.{5})[^"]*" node=/\1 \2 /; s/ (in_place_of|memtable_mib).*//; s/name=//; s/(count|shards)=//' | tr '\n' '|' | tail -c 1400
echo; echo "OFF=$v $(tail -n 1 out)"
[ $n = 0 ] && [ "$(jq '[.timeline[33:50][].latency.p99_ms|round]|sort|.[8]' result)" -gt 65 ] && touch /tmp/others
exit 0
