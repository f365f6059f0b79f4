# In "start": Restate and failures. In "candidate": Keelhaul in TypeScript and in Go.
export PATH=/tmp/n24/bin:$PATH WORK=$PWD/w SECS=4 SERVER_CPUS=0-11 LOAD_CPUS=16-23
fault() { # slot bin how n
  local ip=127.107.0.$(($1 + 1)) on="taskset -c $(($1 * 8))-$(($1 * 8 + 7))" log=w/dev$1.log
  : >$log
  $on $2/keelhaul-node dev w/typescript/bad.js --http $ip:7700 >$log 2>&1 & local d=$!
  for _ in $(seq 100); do grep -q 'is ready' $log && break; sleep 0.2; done
  (sleep 2.5; for i in $(seq $4); do curl -s -m 4 --noproxy '*' -o /dev/null -H "Idempotency-Key: 1" -d "\"$3\"" http://$ip:7700/v1/actors/bad/k$i/do & done; wait) & local f=$!
  echo "$2 $3 x$4: $($on $2/keelhaul --url $ip:7700 bench --rate 4000 --distribution uniform --warmup 1s --duration 5s 2>/dev/null | tail -1 | grep -o '\(max_ms\|wrong\)=[0-9.]*' | xargs)"
  wait $f; kill $d; wait $d
}
if [ ${PWD##*/} = start ]; then
  echo >>rounds; export BIDI=$(($(wc -l <rounds) % 2)); echo BIDI=$BIDI
  TYPESCRIPT=1 bench/peers/run.sh restate sat:uniform:1024 sat:zipf:256 sat:hot:16 2>/dev/null
  fault 0 bin exit 1 & fault 1 bin hang 1 & fault 2 bin leak 1 & fault 3 bin none 1 & wait
  fault 0 bin exit 25 & fault 1 bin hang 6 & fault 2 serial exit 25 & fault 3 serial hang 6 & wait
else
  TYPESCRIPT=1 bench/peers/run.sh keelhaul sat:uniform:1024 sat:zipf:256 sat:hot:16 client:uniform 2>/dev/null
  echo Go; bench/peers/run.sh keelhaul client:uniform 2>/dev/null
fi
true
