#!/usr/bin/env bash
# usage: jobs.sh JOB [ARG...]     The measurements of the release, each printed in a few short lines. For 32 idle cores.
set -uo pipefail
cd "$(dirname "$0")/../.."
export SERVER_CPUS=0-11 LOAD_CPUS=16-23 SECS=${SECS:-5} WORK=${WORK:-/tmp/peerbench}
: "${OTHER:=../start}" "${VENV:=/tmp/venv}" "${SHARED:=../shared}"
ulimit -n "$(ulimit -Hn)"

prepare() {
  local pids=()
  build() { CGO_ENABLED=0 go build -C "$1" -trimpath -o bin/ "${@:2}"; }
  build . ./examples/parcelwise ./cmd/keelhaul ./test/lab &
  pids+=($!)
  for what; do
    case $what in
      other) build "$OTHER" ./examples/parcelwise ./cmd/keelhaul ;;
      peers) go build -C bench/peers -buildvcs=false -o /dev/null . ;;
      mail) go build -o /dev/null ./bench/mail ./cmd/keelhaul ./bench/feed ;;
      restate) mkdir -p "$WORK" && npm install --prefix "$WORK/restate-1.8.1" --no-package-lock --ignore-scripts --no-audit --no-fund @restatedev/restate-server@1.8.1 ;;
      python) python3 -m venv "$VENV" && "$VENV/bin/pip" -q install pydantic==2.14.4 restate-sdk==1.5.5 granian==3.0.0 ;;
    esac &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || return; done
}

# peers SYSTEM PHASE... prints for each phase: name, sends a second, µs of CPU, p50, p99, wrong.
peers() {
  rm -f "$WORK/$1.json"
  bench/peers/run.sh "$@" >/dev/null 2>/tmp/peers.err || tail -n 2 /tmp/peers.err | cut -c1-200
  jq -r --arg s "$1${PYTHON:+-py}${POOL:+ POOL=$POOL}" '$s + ": " + ([.phases[] | select(.name != "fill" or .keys_wrong > 0) |
    "\(.name) \(.turns_per_s // .events_per_s) \((.cpu_us // (.server_cpu_us + .service_cpu_us))) \(.p50_ms) \(.p99_ms) w\(.keys_wrong)"] | join("; "))' "$WORK/$1.json"
}
pool() { POOL=$1 peers "${@:2}"; }
# wal SIZE JOB... gives PostgreSQL that max_wal_size.
wal() { echo -n "wal=$1 " && WAL=$1 "${@:2}"; }
py() { PYTHON=$VENV/bin/python peers "$@"; }

# side CHECKOUT NET NODE_CPUS LOAD_CPUS START FLAG... runs three nodes with TLS while somebody watches "top".
side() (
  bin=$1/bin net=$2 dir=$(mktemp -dp data)
  trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; rm -rf "$dir"' EXIT
  bin/keelhaul keys new "$dir/keys" >/dev/null 2>&1
  export KEELHAUL_CA=$dir/keys/ca.crt KEELHAUL_TOKEN_FILE=$dir/keys/admin.token KEELHAUL_URL=https://$net.1:7700,https://$net.2:7700,https://$net.3:7700
  for n in 1 2 3; do
    taskset -c "$3" "$bin/parcelwise" serve --keys "$dir/keys" --name n$n --machine m$n --data "$dir/$n" \
      --http "$net.$n:7700" --listen "$net.$n:7400" --join "$net.1:7400,$net.2:7400" >"$dir/$n.log" 2>&1 &
  done
  bin/keelhaul init --nodes 3 --wait 1m >/dev/null 2>&1
  [ -z "${WATCH:-}" ] || while sleep 2; do taskset -c "$4" bin/keelhaul top >/dev/null 2>&1; done &
  GOGC=400 taskset -c "$4" bin/keelhaul bench --start "$5" --random-ids --distribution uniform --warmup 2s --duration 7s --out "$dir/result" "${@:6}" >/dev/null 2>&1
  jq -r '"\(.events_per_s | round) \(.cpu_us_per_event * 10 | round / 10) w\(.wrong)"' "$dir/result"
)
# paired FLAG... runs this checkout and the other at once, on halves of the machine, and then with the halves swapped.
paired() {
  mkdir -p data
  local halves=("0-9 10-15" "16-25 26-31") start
  for h in 0 1; do
    start=$(($(date +%s) + 3))
    side . 127.105.1 ${halves[h]} $start "$@" >/tmp/this &
    side "$OTHER" 127.105.2 ${halves[1 - h]} $start "$@" >/tmp/other
    wait
    echo "paired${WATCH:+ watched} $* half$h: this $(</tmp/this) other $(</tmp/other)"
  done
}
watched() { WATCH=1 paired "$@"; }

zone() { "$SHARED/zone.sh" "$@" 2>&1 | grep -v ^Waiting | tail -n 2 | cut -c1-200; }
archiving='/^bin\/keelhaul init/a bin/keelhaul archive start "$PWD/$dir/archive" >/dev/null 2>&1'
status='/^jq -r /i bin/keelhaul archive status "$PWD/$dir/archive" --json | jq .record; du -sm "$dir/archive" | cut -f1'
archived() { sed -e "$archiving" -e "$status" "$SHARED/zone.sh" >/tmp/zone.sh && bash /tmp/zone.sh "$@" 2>&1 | tail -n 3 | cut -c1-200 | paste -sd' '; }
# saturated plain|archived: the nodes of zone.sh, saturated for 10 s on 200,000 keys without a fault.
saturated() {
  local edits=(-e '/kill -STOP/d' -e 's/--rate "$rate"/--distribution uniform/; s/--max-key-rate 200//; s/--warmup 5s --duration 50s/--warmup 2s --duration 10s/; s/ + 5))/ + 2))/')
  [ "$1" = plain ] || edits+=(-e "$archiving")
  sed "${edits[@]}" -e '/^jq -r /,$d' "$SHARED/zone.sh" >/tmp/zone.sh
  cat >>/tmp/zone.sh <<'TAIL'
jq -j '"\(.events_per_s | round)/s \(.cpu_us_per_event | round) us p99 \(.latency.p99_ms | round) w\(.wrong) "' "$dir/result"
echo "$(du -sm "$dir/archive" 2>/dev/null | cut -f1)"
TAIL
  echo "saturated $1: $(bash /tmp/zone.sh 1 --keys 200000 2>&1 | grep -v ^Waiting | tail -n 2)"
}
fanout() { "$SHARED/fanout.sh" "$@" 2>&1 | tail -n 2 | cut -c1-200; }
drill() {
  bin/lab drill peak zone --hold 90s "$@" >/tmp/drill 2>/tmp/drill.err
  echo "drill $* exit $?: $(grep '^  ' /tmp/drill | sed -E 's/ +/ /g; s/ (target|promise) [0-9.]+: met//; s/ (target|promise) [0-9.]+: MISSED/!/; s/the (median|worst) second.s p99/\1/; s/ ms//; s/^ //' | paste -sd';' | cut -c1-900)"
  [ -s /tmp/drill ] || tail -n 2 /tmp/drill.err
  rm -rf out/drill
}
standard() { (cd "$1" && echo "bench $*: $(bin/keelhaul bench local "${@:2}" 2>/dev/null | tail -n 1 | grep -oE '\b((open|sat)_(events_per_s|p50_ms|p99_ms|cpu_us)|wrong)=[^ ]*' | sed 's/events_per_s/rate/; s/_ms//' | paste -sd' ')"); }
state() { # BYTES: as the step of bench/compare.sh, on the programs that are built
  mkdir -p data
  echo "state $1: $(side . 127.105.1 0-11 16-23 $(($(date +%s) + 3)) --distribution hot --mix carrier=1 --state-bytes "$1" --window $(($1 > 10000 ? 64 : 1024)) --warmup 1s --duration 3s)"
}
failover() { FAULT_RATE=37000 FAULT_SECS=4 bench/peers/run.sh keelhaul "$1" 2>/dev/null; }
deep() { bench/deep.sh "$@" 2>&1 | tail -n 5 | cut -c1-120; }
compare() { bench/compare.sh "$@" 2>/dev/null | jq -c '[.command[17:], .result]'; }
mail() { taskset -c 0-11 bench/mail/run.sh "$@" 2>&1 | tr -s ' ' | cut -c1-200; }
feed() {
  NODE_CORES="0-7 8-15 16-23" LOAD_CORES=24-31 bench/feed/run.sh "$@" 2>&1 | sed -E 's/ (p50|p999|max|charge_p99|timer_p99|read_p99)_ms=[^ ]*//g; s/ unsent=0//' | cut -c1-220
}
"$@"
