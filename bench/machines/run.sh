#!/usr/bin/env bash
# usage: bench/machines/run.sh node|load INDEX begin|end
#        bench/machines/run.sh node|load INDEX zone NAME RATE
#        bench/machines/run.sh node INDEX floor
#        bench/machines/run.sh load INDEX hold NAME START RATE SECONDS [FLAG...]
#
# One machine's part in a run on many. Give every machine the same settings:
#   NODES    the nodes' addresses, parted by commas. Its thirds are the three zones.
#   LOADS    how many machines make the load
#   BIN      a folder with parcelwise, keelhaul and floor; KEYS, one from keelhaul keys new
#   STORE    where a node keeps its data; RESULTS, where table.py's input goes
# "begin" times the bare machine and starts sample.py. A node then serves, in the background, and a load
# returns when its part of the population is stored. "hold" keeps a rate from START, in Unix seconds.
# "floor" times a bare replicated sync again.
# "zone" holds a rate for UP, DOWN and BACK seconds, with the last zone cut off in the middle, for which it needs root
# and nft. It and "end", which stops the node, wait until every load has come that far. So each machine can be given
# all its steps at once.
set -euo pipefail
role=$1 index=$2 step=$3
: "${NODES:?}" "${LOADS:?}" "${BIN:?}" "${KEYS:?}" "${STORE:?}" "${RESULTS:?}"
: "${STORED:=400000000}" "${ACTIVE:=20000000}" "${MEMORY:=16GiB}" "${UP:=30}" "${DOWN:=90}" "${BACK:=70}"
IFS=, read -ra nodes <<<"$NODES"
here=$(dirname "$0")
export KEELHAUL_URL=https://${NODES//,/:7700,https://}:7700 KEELHAUL_CA=$KEYS/ca.crt KEELHAUL_TOKEN_FILE=$KEYS/admin.token
mkdir -p "$STORE" "$RESULTS"

third=$((${#nodes[@]} / 3))
zone=$((index / third))

floor() {
  local first=$((index % third))
  timeout 40 "$BIN/floor" -dir "$STORE" -id "$zone" -seconds 8 \
    -peers "${nodes[first]}:7900,${nodes[first + third]}:7900,${nodes[first + 2 * third]}:7900" 2>&1
}

serve() {
  local address=${nodes[index]}
  local bind=${BIND:-$address}
  dd if=/dev/zero of="$STORE/probe" bs=1M count="${PROBE_MIB:-1024}" conv=fsync 2>&1 | tail -n 1 >"$RESULTS/disk.txt"
  rm "$STORE/probe"
  floor >"$RESULTS/floor.txt" || true
  "$BIN/parcelwise" serve --keys "$KEYS" --name "n$index" --machine "m$index" --zone "z$zone" --data "$STORE/node" \
    --listen "$bind:7400" --advertise "$address:7400" --http "$bind:7700" --advertise-url "https://$address:7700" \
    --join "${nodes[0]}:7400,${nodes[third]}:7400" --pprof "$bind:6060" --memory "$MEMORY" --log-json >"$RESULTS/node.log" 2>&1 &
  echo $! >"$STORE/pids"
  python3 "$here/sample.py" "$RESULTS" --pid $! --node "$address" >"$RESULTS/sample.log" 2>&1 &
}

preload() {
  python3 "$here/sample.py" "$RESULTS" >"$RESULTS/sample.log" 2>&1 &
  echo $! >"$STORE/pids"
  "$BIN/keelhaul" init --nodes ${#nodes[@]} --if-new --wait 2m >"$RESULTS/init.log" 2>&1
  date +%s.%N >"$RESULTS/preload.times"
  GOGC=400 "$BIN/keelhaul" bench preload --stored "$STORED" --part "$((index + 1))/$LOADS" >"$RESULTS/preload.log" 2>&1
  date +%s.%N >>"$RESULTS/preload.times"
  tail -n 1 "$RESULTS/preload.log"
}

hold() {
  local name=$1 status=0
  GOGC=400 "$BIN/keelhaul" bench --part "$((index + 1))/$LOADS" --run "$name" --start "$2" --rate "$3" --duration "$4s" \
    --warmup 20s --keys "$ACTIVE" --max-key-rate 200 --random-ids --stored "$STORED" --cold 10 \
    --out "$RESULTS/$name.json" "${@:5}" >"$RESULTS/$name.log" 2>&1 || status=$?
  tail -n 1 "$RESULTS/$name.log"
  return $status
}

until_second() { sleep "$(awk -v at="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (at > now ? at - now : 0) }')"; }

# meet prints a second soon after the last load has come to the meeting of that name. A shipment's history is the list.
meet() {
  local last=
  [ "$role" = node ] || "$BIN/keelhaul" send "shipment/meet-$1" carrier_event '{"code": "here"}' --id "$index" --timeout 2m >/dev/null
  while [ -z "$last" ] && sleep 1; do
    last=$("$BIN/keelhaul" history "shipment/meet-$1" --from "$LOADS" --json 2>/dev/null | jq '.. | .time_ms? // empty') || true
  done
  echo $((last / 1000 + 6))
}

cut_off() {
  local ours ports="{ 7400-7403, 7700 }"
  ours=$(IFS=, && echo "${nodes[*]:2*third}")
  until_second "$1"
  nft -f - <<RULES
table ip zone {
  chain in { type filter hook input priority 0; ip saddr != { $ours } jump cut; }
  chain out { type filter hook output priority 0; ip daddr != { $ours } jump cut; }
  chain cut { meta l4proto { tcp, udp } th dport $ports drop; meta l4proto { tcp, udp } th sport $ports drop; }
}
RULES
  until_second $(($1 + DOWN))
  nft delete table ip zone
}

lose_zone() {
  local start
  start=$(meet "$1")
  if [ "$role" = load ]; then
    hold "$1" "$start" "$2" $((UP + DOWN + BACK))
  else
    ((zone < 2)) || cut_off $((start + 20 + UP))
    until_second $((start + 20 + UP + DOWN + BACK))
  fi
}

case $role/$step in
  node/begin) serve ;;
  node/floor) floor ;;
  load/begin) preload ;;
  load/hold) hold "${@:4}" ;;
  */zone) lose_zone "${@:4}" ;;
  */end) until_second "$(meet end)" && kill -KILL "$(cat "$STORE/pids")" ;;
  *) echo "a $role has no step $step" && exit 2 ;;
esac
