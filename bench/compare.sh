#!/usr/bin/env bash
# usage: bench/compare.sh STEP...
#
# Takes the headline measurements on one Linux machine of 32 cores, with TLS and default
# settings. Progress goes to stderr. The results come last, on stdout: a line of JSON for
# each step, in the form of bench/results/README.md. Needs Go, curl and jq. Steps:
#   floor       a bare majority fsync: 12 processes in rings of six, 3,200 commits a second in all
#   light       12 nodes at 3,200 events a second, by plain HTTP to random nodes; also in floors
#   whole       80,000 a second over 40 million stored actors, by full.sh; also in floors
#   store       only stores those 40 million, which whole otherwise does first; they stay under DATA
#   postgres    3 nodes on 12 cores after a fill, against PostgreSQL: uniform and Zipf keys (needs root)
#   batching    the Go client on those nodes, against PostgreSQL behind a service that batches (needs root)
#   failover    the longest wait under FAULT_RATE sends a second, as each node is killed and stopped (needs root)
#   full        3 nodes on 12 cores, saturated: a store that compacts and expires, against an empty one
#   form:NAME   a form of 'keelhaul bench local'
#   state:BYTES what a turn costs one actor, whose state has a manifest of that size
#   ids:N       the rate of one actor that keeps N random ids for life, before and after its host is killed
# Settings:
#   NODES       where the nodes come from: a commit, or the folder of another checkout. The default is this
#               checkout, from which the load always comes. So do Parcelwise's messages.
#   COMMIT      the name of that commit in the results, if Git cannot tell
#   DATA        a folder on the disk to measure; default data/compare
#   SECS        the measured time of light (20), whole (90), postgres (6), full (30) and state (5)
#   SERVER_CPUS, LOAD_CPUS  for postgres, failover, full, state and ids; default 0-11 and 16-23
set -euo pipefail
[ $# -gt 0 ] || { sed -n '2,/^set /s/^# \?//p' "$0" && exit 2; }
root=$(cd "$(dirname "$0")/.." && pwd)
: "${NODES:=$root}" "${DATA:=data/compare}" "${SERVER_CPUS:=0-11}" "${LOAD_CPUS:=16-23}"
mkdir -p "$DATA" && DATA=$(cd "$DATA" && pwd)
work=$(mktemp -d "$DATA/run.XXXX")
trap 'rm -rf "$work"' EXIT
ulimit -n "$(ulimit -Hn)"

# build makes the nodes' programs, in $work/nodes, and this checkout's, in $work/load.
build() {
  local source=$work/source messages=examples/parcelwise/freight/shipment.go
  if [ -d "$NODES" ]; then
    source=$(cd "$NODES" && pwd)
    : "${COMMIT:=$(git -C "$source" describe --always --dirty=+ --exclude '*' 2>/dev/null || echo unknown)}"
  else
    mkdir "$source" && git -C "$root" archive "$NODES" | tar -x -C "$source"
    : "${COMMIT:=$(git -C "$root" rev-parse --short "$NODES")}"
  fi
  jq -n --arg old "$source/$messages" --arg new "$root/$messages" '{Replace: {($old): $new}}' >"$work/overlay.json"
  export CGO_ENABLED=0
  go build -C "$source" -trimpath -buildvcs=false -overlay "$work/overlay.json" -o "$work/nodes/" ./examples/parcelwise ./cmd/keelhaul
  go build -C "$root" -trimpath -buildvcs=false -o "$work/load/" ./cmd/keelhaul ./bench/floor
  export PARCELWISE=$work/nodes/parcelwise KEELHAUL=$work/load/keelhaul
}

# start COUNT CPUS [FLAG...] founds a cluster, with those flags of init. It ends with the step.
start() {
  local urls=() operator=$work/nodes/keelhaul
  "$operator" keys new "$dir/keys" >/dev/null 2>&1
  export KEELHAUL_CA=$dir/keys/ca.crt KEELHAUL_TOKEN_FILE=$dir/keys/admin.token
  for n in $(seq "$1"); do
    taskset -c "$2" "$PARCELWISE" serve --keys "$dir/keys" --name "n$n" --machine "m$n" --data "$dir/n$n" \
      --http "127.83.0.$n:7700" --listen "127.83.0.$n:7400" --join 127.83.0.1:7400,127.83.0.2:7400 >"$dir/n$n.log" 2>&1 &
    nodes+=($!) urls+=("https://127.83.0.$n:7700")
  done
  "$operator" --url "${urls[0]}" init --nodes "$1" --wait 1m "${@:3}" >&2
  KEELHAUL_URL=$(IFS=, && echo "${urls[*]}") && export KEELHAUL_URL
  sleep 4 # for the shards to reach their hosts
}
all_cpus() { taskset -pc $$ | sed 's/.*: //'; }

# load CPUS FLAG... runs keelhaul bench, and prints its figures.
load() { taskset -c "$1" "$KEELHAUL" bench "${@:2}" --record "$dir/record" >&2 && recorded; }
recorded() { tail -n 1 "$dir/record" | jq .result; }
# Filters for jq. brief keeps what says most, so that a run's results fit on a screen.
filters='
  def times($base): 10 * . / $base | round / 10;
  def brief: {events_per_s, p50_ms, p99_ms, cpu_us, wrong} + if .unsent > 0 then {unsent} else {} end;'
figures() { jq -c "${@:2}" "$filters $1"; }

# Each step prints its result as JSON.

step_floor() { # once, however many steps ask
  if [ ! -s "$work/floor" ]; then
    local pids=()
    for ring in 1 2; do
      for i in {0..5}; do
        "$work/load/floor" -id "$i" -dir "$(mktemp -dp "$dir")" -seconds 10 -peers "$(seq -s, -f "127.83.$ring.%g:7300" 6)" >>"$dir/floor" &
        pids+=($!)
      done
    done
    wait "${pids[@]}"
    jq -Rn '[inputs | [splits(" ") | split("=") | {(.[0]): .[1]}] | add] as $all |
      def median(f): $all | map(f | tonumber) | sort | .[length / 2 | floor];
      {p50_ms: median(.p50_ms), p99_ms: median(.p99_ms), cpu_us: median(.cpu_us_per_commit)}' "$dir/floor" >"$work/floor"
  fi
  cat "$work/floor"
}

step_light() {
  step_floor >/dev/null
  start 12 "$(all_cpus)"
  load "$(all_cpus)" --rate 3200 --via balancer --warmup 5s --duration "${SECS:-20}s" |
    figures 'brief + {p99_floors: .p99_ms | times($floor.p99_ms), cpu_floors: .cpu_us | times($floor.cpu_us), $floor}' --argjson floor "$(step_floor)"
}

whole() { DATA=$DATA/whole-$COMMIT SERVER_CPUS=0-25 LOAD_CPUS=26-31 "$root/bench/full.sh" "$@" >&2; }

step_store() {
  local stored=$DATA/whole-$COMMIT/stored
  [ -e "$stored" ] || { whole preload && echo "{\"seconds\": $((SECONDS - began))}" >"$stored"; }
  cat "$stored"
}

step_whole() {
  step_store >/dev/null
  step_floor >/dev/null
  SECS=${SECS:-90} whole hold --record "$dir/record"
  recorded | figures 'brief + {p999_ms, max_ms, p99_floors: .p99_ms | times($floor.p99_ms), $floor}' --argjson floor "$(step_floor)"
}

peers() { # the folder is one that PostgreSQL's user can reach
  export SERVER_CPUS LOAD_CPUS WORK=${WORK:-${TMPDIR:-/tmp}/peerbench}
}

step_postgres() {
  peers
  for system in postgres keelhaul; do
    SECS=${SECS:-6} "$root/bench/peers/run.sh" $system fill sat:uniform:1024 sat:zipf:256 >&2
  done
  figures 'map(.phases) as [$postgres, $keelhaul] |
    def row($i): $keelhaul[$i] | {keelhaul: .turns_per_s, postgres: $postgres[$i].turns_per_s, times: .turns_per_s | times($postgres[$i].turns_per_s), cpu_us: .server_cpu_us};
    {uniform: row(1), zipf: row(2), wrong: [.[].phases[].keys_wrong] | add}' --slurp <<<"$(cat "$WORK"/{postgres,keelhaul}.json)"
}

step_batching() {
  peers
  SECS=${SECS:-6} "$root/bench/peers/run.sh" batching fill batch:{uniform,zipf,hot}:32 >&2
  SECS=${SECS:-6} "$root/bench/peers/run.sh" keelhaul fill client:{uniform,zipf,hot} >&2
  figures 'map(.phases) as [$postgres, $keelhaul] |
    def row($i): {keelhaul: $keelhaul[$i].events_per_s, postgres: $postgres[$i].turns_per_s} | .times = (.keelhaul | times($postgres[$i].turns_per_s));
    {uniform: row(1), zipf: row(2), hot: row(3), wrong: [.[].phases[].keys_wrong] | add}' --slurp <<<"$(cat "$WORK"/{batching,keelhaul}.json)"
}

step_failover() {
  peers
  FAULT_RATE=${FAULT_RATE:-37000} FAULT_SECS=${FAULT_SECS:-6} "$root/bench/peers/failover.sh" keelhaul | figures 'del(.system)'
}

# The retention is short, so that the warm-up fills every era and expiry has begun.
step_full() {
  start 3 "$SERVER_CPUS" --retention 70s
  load "$LOAD_CPUS" --distribution uniform >"$dir/empty"
  load "$LOAD_CPUS" --distribution uniform --warmup 100s --duration "${SECS:-30}s" |
    figures '{empty: $empty | brief, full: brief, percent: (100 * .events_per_s / $empty.events_per_s | round)}' --argjson empty "$(cat "$dir/empty")"
}

step_form() {
  "$KEELHAUL" bench local --secure --form "$1" --program "$PARCELWISE" --data "$dir" --record "$dir/record" >&2
  recorded | figures '{open: .open | (brief + {read_p99_ms}), saturated: .saturated | {events_per_s, cpu_us, wrong}}'
}

# counters prints what has crossed the loopback, the client's traffic too, and what the nodes have written.
counters() {
  awk -F '[: ]+' '$2 == "lo" { printf "{\"sent\": %.0f, ", $3 }' /proc/net/dev
  for pid in "${nodes[@]}"; do cat "/proc/$pid/io"; done | awk '$1 == "write_bytes:" { n += $2 } END { printf "\"written\": %.0f}", n }'
}

step_state() {
  start 3 "$SERVER_CPUS"
  counters >"$dir/before"
  load "$LOAD_CPUS" --distribution hot --mix carrier=1 --state-bytes "$1" --window "$(($1 > 10000 ? 64 : 1024))" \
    --warmup 0s --duration "${SECS:-5}s" --out "$dir/result" >"$dir/figures"
  counters >"$dir/after"
  cat "$dir"/{figures,result,before,after} | figures '.[1].counts.all_events as $turns |
    def each(f): (.[3] | f) - (.[2] | f) | . / $turns | round;
    (.[0] | {events_per_s, cpu_us, wrong}) + {sent_bytes: each(.sent), written_bytes: each(.written)}' --slurp
}

step_ids() {
  start 3 "$SERVER_CPUS"
  load "$LOAD_CPUS" --run ids --distribution hot --mix payment=100,duplicate=2 --random-ids --past-events "$1" \
    --warmup 0s --duration 12s --out "$dir/result" >"$dir/figures" 2> >(tee "$dir/progress" >&2) &
  local run=$! host
  until grep -qs 'past events in' "$dir/progress"; do kill -0 $run && sleep 0.1 || return; done
  host=$("$KEELHAUL" placement shipment/ids-1-0 --json | jq -r .host)
  sleep 5 && kill -9 "${nodes[${host#n} - 1]}"
  wait $run
  figures 'def rate($from; $to): .timeline[$from:$to] | map(.latency.count) | add / length | round;
    {before_per_s: rate(1; 5), first_3s_per_s: rate(5; 8), later_per_s: rate(8; 12), max_ms: .latency.max_ms | round, wrong}' <"$dir/result"
}

for step; do
  declare -F "step_${step%%:*}" >/dev/null || { echo "there is no step $step" >&2 && exit 2; }
done
build
status=0
for step; do
  echo "== $step" >&2
  dir=$(mktemp -dp "$work") began=$SECONDS
  # In the background, because a shell whose status is tested would go on after an error.
  (
    trap 'exec 2>/dev/null; kill -9 $(jobs -p) || true; wait' EXIT
    "step_${step%%:*}" "${step#*:}" >"$dir/out"
  ) &
  wait $! || { status=1 && echo '{"failed": true}' >"$dir/out"; }
  jq -c --arg commit "$COMMIT" --arg machines "$(nproc) cores" --arg command "bench/compare.sh $step" --arg variant "${SECS:+SECS=$SECS}" \
    '{$commit, date: now | todate, $machines, $command, $variant, result: .}' "$dir/out" >>"$work/results"
  rm -rf "$dir"
  echo "== $step took $((SECONDS - began)) s" >&2
done
cat "$work/results"
exit $status
