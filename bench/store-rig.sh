#!/bin/bash
# Compares builds of the store on one deep data folder. Binaries are in $B/{old,hash,prefetch}.
# store-rig.sh fill | warm | cold
: "${W:=/tmp/rig}" "${B:=/tmp/rigbin}" "${ST:=10000000}" "${AGED:=70000}" "${NET:=127.103}" "${S:=28}" "${C:=6}"
pin() { local c=$1; shift; if [ -n "$NOPIN" ]; then exec "$@"; else exec taskset -c "$c" "$@"; fi; }
up() { # variant folder net memory first-core cores
  pids=
  for n in 1 2 3; do
    a=$NET.$3.$n c=$(($5 + (n - 1) * $6))
    pin $c-$((c + $6 - 1)) $B/$1/parcelwise serve --keys $W/keys --name n$n --machine m$n --data $2/$n --memory $4 --http $a:7700 \
      --listen $a:7400 --join $NET.$3.1:7400,$NET.$3.2:7400,$NET.$3.3:7400 >$2/$n.log 2>&1 &
    pids="$pids $!"
  done
  export KEELHAUL_URL=https://$NET.$3.1:7700,https://$NET.$3.2:7700,https://$NET.$3.3:7700
}
down() { kill $pids; for i in $(seq 40); do kill -0 $pids 2>/dev/null || break; sleep 0.1; done; kill -9 $pids 2>/dev/null; wait $pids 2>/dev/null; }
load() { # label cores flags
  local l=$1 c=$2; shift 2; rm -f $W/$l.json
  (GOGC=400 pin $c timeout 60 $B/keelhaul bench --random-ids --out $W/$l.json "$@") >$W/$l.log 2>&1 || tail -n 1 $W/$l.log | cut -c1-200
  jq -r --arg l $l '"\($l) \(.events_per_s|round)/s \(.cpu_us_per_event*10|round/10)us p50=\(.latency.p50_ms|round) p99=\(.latency.p99_ms|round) wrong=\(.wrong)"' $W/$l.json
}
clone() { rm -rf $W/$1; cp -al $W/gold $W/$1; (cd $W/gold; find . -type f ! -name '*.run' ! -name '*.sst' -exec cp -a --remove-destination {} $W/$1/{} \;); }
mkdir -p $W/gold; [ -d $W/keys ] || $B/keelhaul keys new $W/keys >/dev/null 2>&1
export KEELHAUL_CA=$W/keys/ca.crt KEELHAUL_TOKEN_FILE=$W/keys/admin.token
case $1 in
fill)
  up hash $W/gold 1 2GiB 0 8; $B/keelhaul init --nodes 3 --wait 30s
  (GOGC=400 pin 24-31 timeout 110 $B/keelhaul bench preload --stored $ST) 2>&1 | tail -n 1
  (GOGC=400 pin 24-31 timeout 90 $B/keelhaul bench preload --stored $AGED --events 130) 2>&1 | tail -n 1
  down; du -sm $W/gold/1 ;;
warm)
  echo >>$W/turn; i=$(wc -l <$W/turn)
  for v in old hash; do
    i=$(((i + 1) % 2))
    (d=$v$$; clone $d; up $v $W/$d $((i + 2)) 2GiB $((i * 16)) 2; sleep 3
      load warm-$v $((i * 16 + 6))-$((i * 16 + 9)) --keys 2000000 --stored $ST --cold 10 --warmup 6s --duration ${S}s; down; rm -rf $W/$d) &
  done; wait ;;
cold)
  du -sm $W/gold/1
  for v in ${VARIANTS:-old hash prefetch}; do
    d=c$v$$; clone $d; up $v $W/$d 1 ${MEMORY:-256MiB} 0 2
    pin 12 python3 -c "
import os,glob,time
while True:
 time.sleep(.5)
 for f in glob.glob('$W/$d/*/*/*.run')+glob.glob('$W/$d/*/*/*.sst'):
  try: d=os.open(f,0);os.posix_fadvise(d,0,0,4);os.close(d)
  except OSError: pass" &
    drop=$!; sleep 2
    [ -n "$NOAGED" ] || load aged-$v 6-8 --distribution uniform --keys 1000 --stored $AGED --cold 100 --warmup 2s --duration ${C}s
    [ $v = hash ] || load cold-$v 6-8 --distribution uniform --keys 500000 --stored $ST --cold 10 --warmup ${WARM:-2}s --duration ${C}s
    kill $drop; down; rm -rf $W/$d
  done ;;
esac
