#!/usr/bin/env bash
# usage: bench/machines/many.sh machine INDEX floor|serve
#        bench/machines/many.sh load INDEX begin
#        bench/machines/many.sh load INDEX hold NAME START SECONDS [FLAG...]
#        bench/machines/many.sh machine|observer INDEX pause|storm|split AT [NODE]
#
# One machine's part in the first target: 300 nodes, five to a machine, at 80,000 events a second.
# The settings are those of run.sh, but MACHINES has the addresses. The zones are three, or with ZONES=cut the two
# sides of the split. At AT, in Unix seconds, the machines cause a drill's fault, and the observer judges it:
# start the observer half a minute before. A NODE that hosts nothing makes no storm, so try several.
# The split needs root and nft.
set -euo pipefail
role=$1 index=$2 step=$3
: "${MACHINES:?}" "${LOADS:?}" "${BIN:?}" "${KEYS:?}" "${STORE:?}" "${RESULTS:?}"
: "${EACH:=5}" "${ZONES:=three}" "${RATE:=80000}" "${STORED:=40000000}" "${ACTIVE:=2000000}" "${MEMORY:=1GiB}"
IFS=, read -ra machines <<<"$MACHINES"
count=${#machines[@]}
export KEELHAUL_CA=$KEYS/ca.crt KEELHAUL_TOKEN_FILE=$KEYS/admin.token
seeds=https://${machines[0]}:7700,https://${machines[1]}:7700,https://${machines[2]}:7700
mkdir -p "$STORE" "$RESULTS"

declare -A lasts=([pause]=3 [storm]=90 [split]=25)
declare -A victim=([pause]=${5:-$((3 * EACH + 1))} [storm]=${5:-$((4 * EACH + 1))})

# side scatters 13 machines in 30 over the three zones.
side() { (($1 * 7 % count >= count * 17 / 30)) && echo small || echo large; }

until_second() { sleep "$(awk -v at="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (at > now ? at - now : 0) }')"; }

start() {
  local node=$1 address=${machines[index]} zone=z$((index % 3))
  local peer=$((7400 + node % EACH * 10)) http=$((7700 + node % EACH))
  [ "$ZONES" = three ] || zone=$(side "$index")
  "$BIN/parcelwise" serve --keys "$KEYS" --name "n$node" --machine "m$index" --zone "$zone" --data "$STORE/n$node" \
    --listen "0.0.0.0:$peer" --advertise "$address:$peer" --http "0.0.0.0:$http" --advertise-url "https://$address:$http" \
    --join "${machines[0]}:7400,${machines[1]}:7400" --memory "$MEMORY" --log-json >>"$RESULTS/n$node.log" 2>&1 &
  echo $! >"$STORE/n$node.pid"
}

floor() {
  local first=$((index - index % 3))
  timeout 40 "$BIN/floor" -dir "$STORE" -id $((index % 3)) -seconds 8 \
    -peers "${machines[first]}:7900,${machines[first + 1]}:7900,${machines[first + 2]}:7900" >"$RESULTS/floor.txt" 2>&1
}

strike() {
  local node=${victim[$step]}
  ((node / EACH == index)) || return 0
  until_second "$1"
  case $step in
    pause) kill -STOP "$(cat "$STORE/n$node.pid")" ;;
    storm) kill -KILL "$(cat "$STORE/n$node.pid")" ;;
  esac
  until_second $(($1 + ${lasts[$step]}))
  case $step in
    pause) kill -CONT "$(cat "$STORE/n$node.pid")" ;;
    storm) start "$node" ;;
  esac
}

split() {
  local others=() i
  for i in "${!machines[@]}"; do
    [ "$(side "$i")" = "$(side "$index")" ] || others+=("${machines[i]}")
  done
  until_second "$1"
  nft "table ip split { chain cut { type filter hook input priority 0; ip saddr { $(IFS=,; echo "${others[*]}") } drop; }; }"
  until_second $(($1 + ${lasts[split]}))
  nft delete table ip split
}

observe() {
  local victims=() node
  if [ "$step" = split ]; then
    for ((node = 0; node < count * EACH; node++)); do
      [ "$(side $((node / EACH)))" = large ] || victims+=("n$node")
    done
  else
    victims=("n${victim[$step]}")
  fi
  "$BIN/lab" drill observe "$step" --url "https://${machines[0]}:7700" --ca "$KEELHAUL_CA" --token-file "$KEELHAUL_TOKEN_FILE" \
    --victims "$(IFS=,; echo "${victims[*]}")" --at "$1" --hold "${lasts[$step]}s" --out "$RESULTS" >"$RESULTS/$step.log" 2>&1
}

preload() {
  "$BIN/keelhaul" init --url "$seeds" --nodes $((count * EACH)) --if-new --wait 2m >"$RESULTS/init.log" 2>&1
  GOGC=400 "$BIN/keelhaul" bench preload --url "$seeds" --stored "$STORED" --part "$((index + 1))/$LOADS" >"$RESULTS/preload.log" 2>&1
}

hold() {
  GOGC=400 "$BIN/keelhaul" bench --url "$seeds" --part "$((index + 1))/$LOADS" --run "$1" --start "$2" --rate "$RATE" \
    --duration "$3s" --warmup 20s --keys "$ACTIVE" --max-key-rate 200 --random-ids --stored "$STORED" --cold 1 \
    --out "$RESULTS/$1.json" "${@:4}" >"$RESULTS/$1.log" 2>&1
}

case $role/$step in
  machine/floor) floor ;;
  machine/serve) for ((node = index * EACH; node < (index + 1) * EACH; node++)); do start $node; done ;;
  machine/pause | machine/storm) strike "$4" ;;
  machine/split) split "$4" ;;
  observer/pause | observer/storm | observer/split) observe "$4" ;;
  load/begin) preload ;;
  load/hold) hold "${@:4}" ;;
  *) echo "a $role has no step $step" && exit 2 ;;
esac
