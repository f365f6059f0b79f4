#!/usr/bin/env bash
# usage (as root): run.sh restate|postgres|batching|floor|keelhaul [PHASE...]
# Installs the system, starts 3 nodes on loopback, runs the phases in order, stops
# what it started and prints a line for each phase. Progress goes to stderr, and the
# whole result to WORK/SYSTEM.json. Phases:
#   fill               write each of the 100,000 keys once
#   sat:DIST:CLIENTS   closed loop; DIST is zipf, uniform or hot
#   open:DIST:RATE     open loop at RATE sends a second
#   batch:DIST:CLIENTS batching only, which is Postgres behind a service that batches: closed loop, 500 sends a request
#   client:DIST[:RATE] Keelhaul only: the same payments through its Go client, by `keelhaul bench`
#   kill:N, stop:N     SIGKILL or SIGSTOP node N (1-3) under FAULT_RATE (200) uniform sends a second.
#                      Use one fault a run, as its last phase. It matters which node: failover.sh tries each.
#                      Postgres has no failover of its own: kill:1 promotes a standby at once.
# Settings: WORK, PORT, SERVER_CPUS, LOAD_CPUS, SECS, FAULT_SECS, POOL (Postgres connections), SHARDS (Keelhaul's),
# PARCELWISE (the program, with its keelhaul beside it; default bin/parcelwise under the current folder),
# KEELHAUL (the one that makes the load of a client phase; default that same one),
# PYTHON (an interpreter with pydantic, restate-sdk and granian: the handlers of Keelhaul and Restate then run in that),
# TYPESCRIPT=1 (they run in Node.js, which for Restate must be 22 or later, after `make client-tools`),
# BIDI=1 (streaming to the Restate service), RESTATE_VERSION and RESTATE_* for the server.
set -euo pipefail
system=${1:?usage: run.sh restate|postgres|batching|floor|keelhaul [PHASE...]}
shift
[ $# -gt 0 ] || set -- fill sat:uniform:1024 sat:zipf:256 sat:hot:16 open:zipf:1000 open:uniform:5000 kill:1
here=$(cd "$(dirname "$0")" && pwd)
all=$(taskset -pc $$ | sed 's/.*: //')
: "${WORK:=${TMPDIR:-/tmp}/peerbench}" "${PORT:=27100}" "${SERVER_CPUS:=$all}" "${LOAD_CPUS:=$all}"
: "${SECS:=10}" "${FAULT_SECS:=25}" "${RESTATE_VERSION:=1.8.1}"
if [ -n "${PYTHON:-}" ]; then
  : "${PARCELWISE:=$PWD/bin/keelhaul-node}"
  export PYTHONPATH=$here:$here/../../clients/python/src KEELHAUL_WORKER="$PYTHON $here/../../examples/parcelwise/python/parcelwise.py"
elif [ -n "${TYPESCRIPT:-}" ]; then
  : "${PARCELWISE:=$PWD/bin/keelhaul-node}"
  export KEELHAUL_WORKER="node typescript/parcelwise.js"
fi
export PARCELWISE=${PARCELWISE:-$PWD/bin/parcelwise}
export KEELHAUL=${KEELHAUL:-${PARCELWISE%/*}/keelhaul}
mkdir -p "$WORK" && cd "$WORK"
bench=$PWD/peerbench pg=/usr/lib/postgresql/15/bin # where Debian's package puts it

# Install first, then go on in a network namespace that has only loopback:
# restate-server checks for a new release even with disable-telemetry set.
if [ -z "${PEERBENCH_ISOLATED:-}" ]; then
  go build -C "$here" -buildvcs=false -o "$bench" .
  case $system in
    restate) [ -d "restate-$RESTATE_VERSION/node_modules" ] || npm install --prefix "restate-$RESTATE_VERSION" \
      --no-package-lock --ignore-scripts --no-audit --no-fund "@restatedev/restate-server@$RESTATE_VERSION" ;;
    postgres | batching) [ -x $pg/postgres ] || { apt-get update && apt-get install -y postgresql-15; } ;;
    keelhaul) [ -x "$PARCELWISE" ] || { echo "no program at $PARCELWISE" && exit 2; } ;;
    floor) ;;
    *) echo "unknown system $system" && exit 2 ;;
  esac >&2
  if [ -n "${TYPESCRIPT:-}" ]; then (
    mkdir -p typescript && cd typescript
    cp "$here/restate_service.ts" "$here/../../examples/parcelwise/typescript/parcelwise.ts" .
    [ -d node_modules ] || { echo '{"type": "module"}' >package.json && npm install --no-audit --no-fund \
      "$here/../../clients/typescript" zod@4.7.4 @restatedev/restate-sdk@1.18.4 typescript@7.1.2 @types/node@20.19.9; }
    npx tsc --ignoreConfig --strict --skipLibCheck --module nodenext --types node ./*.ts
  ) >&2; fi
  WORK=$PWD PEERBENCH_ISOLATED=1 exec unshare --net bash "$here/run.sh" "$system" "$@"
fi
ip link set lo up
data=$(mktemp -d "$PWD/data.XXXX")

node=() addr=() keys=() service=
family() { echo "$1" $(ps -o pid= --ppid "$1"); }
cleanup() {
  for pid in "${node[@]}" $service; do kill -9 $(family "$pid") || true; done
  wait
  rm -rf "$data"
}
trap 'cleanup 2>/dev/null' EXIT
start() { taskset -c "$SERVER_CPUS" "${@:2}" >"$1.log" 2>&1 </dev/null & } # LOGNAME COMMAND...
await() {
  for _ in $(seq 300); do "$@" >/dev/null 2>&1 && return; sleep 0.2; done
  echo "gave up waiting for: $*" >&2 && return 1
}

start_restate() {
  local bin
  bin=$(echo "restate-$RESTATE_VERSION"/node_modules/@restatedev/restate-server-*/bin/restate-server)
  version=$("$bin" --version)
  for n in 1 2 3; do
    addr[n]=127.0.0.1:$((PORT + 10 + n))
    # Tuned for three nodes sharing 12 cores; revisit partitions and threads on other sizes.
    cat >"$data/$n.toml" <<TOML
node-name = "n$n"
force-node-id = $n
base-dir = "$data"
listen-mode = "tcp"
bind-ip = "127.0.0.1"
bind-port = $((PORT + n))
advertised-host = "127.0.0.1"
auto-provision = $([ $n = 1 ] && echo true || echo false)
default-replication = 2
default-num-partitions = 9
default-thread-pool-size = 2
default-journal-retention = "0s"
disable-telemetry = true
disable-prometheus = true
log-filter = "warn"
rocksdb-total-memory-size = "8 GiB"
rocksdb-perf-level = "disable"
[metadata-client]
addresses = ["http://127.0.0.1:$((PORT + 1))", "http://127.0.0.1:$((PORT + 2))", "http://127.0.0.1:$((PORT + 3))"]
[ingress]
bind-address = "${addr[n]}"
[admin]
bind-address = "127.0.0.1:$((PORT + 20 + n))"
disable-web-ui = true
[networking]
disable-compression = true
[log-server]
rocksdb-disable-wal-fsync = false
rocksdb-disable-statistics = true
rocksdb-disable-wal-compression = true
rocksdb-disable-l0-l1-compression = true
[bifrost.replicated-loglet]
readahead-records = 1000
[worker]
max-command-batch-size = 256
[worker.storage]
rocksdb-disable-statistics = true
rocksdb-disable-l0-l1-compression = true
rocksdb-block-size = "4 KiB"
TOML
    start "restate$n" "$bin" --no-logo --config-file "$data/$n.toml"
    node[n]=$!
  done
  if [ -n "${PYTHON:-}" ]; then
    start service "$PYTHON" -m granian --interface asgi --http 2 --workers 6 --port "$PORT" --log-level error restate_service:app
  elif [ -n "${TYPESCRIPT:-}" ]; then
    start service node typescript/restate_service.js "$PORT"
  else
    start service env GOGC=400 "$bench" restate "127.0.0.1:$PORT"
  fi
  service=$!
  await curl -fsm 5 --noproxy '*' "http://127.0.0.1:$((PORT + 21))/deployments" --json "{\"uri\":\"http://127.0.0.1:$PORT\"}"
  sleep "${SETTLE:-10}" # partition leaders and log sequencers spread over the nodes
}

start_keelhaul() {
  version=keelhaul keys=(-keys "$data/keys")
  "${PARCELWISE%/*}/keelhaul" keys new "$data/keys" >/dev/null 2>&1
  export KEELHAUL_CA=$data/keys/ca.crt KEELHAUL_TOKEN_FILE=$data/keys/admin.token
  local curl=(curl -fsm 20 --noproxy '*' --cacert "$KEELHAUL_CA" --oauth2-bearer "$(<"$KEELHAUL_TOKEN_FILE")")
  for n in 1 2 3; do
    addr[n]=127.0.0.1:$((PORT + n))
    start "keelhaul$n" "$PARCELWISE" serve --keys "$data/keys" --name "n$n" --machine "m$n" --data "$data/$n" --http "${addr[n]}" \
      --listen "127.0.0.1:$((PORT + 10 * n))" --join "127.0.0.1:$((PORT + 10)),127.0.0.1:$((PORT + 20))"
    node[n]=$!
  done
  await "${curl[@]}" "https://${addr[1]}/v1/cluster/init" --json "{\"nodes\":3,\"shards\":${SHARDS:-0}}"
  for n in 1 2 3; do await "${curl[@]}" "https://${addr[n]}/readyz"; done
}

start_floor() {
  version=floor addr[0]=127.0.0.1:$PORT
  for n in 2 3; do
    start "floor$n" "$bench" floor "127.0.0.1:$((PORT + n))" "$data/$n"
    node[n]=$!
  done
  start floor1 "$bench" floor "${addr[0]}" "$data/1" "127.0.0.1:$((PORT + 2))" "127.0.0.1:$((PORT + 3))"
  node[1]=$!
}

sql() { "$pg/psql" -h 127.0.0.1 -p $((PORT + $1)) -U postgres -qAt -v ON_ERROR_STOP=1 "${@:2}"; }
start_postgres() {
  version=$($pg/postgres --version)
  local as=(setpriv --reuid=postgres --regid=postgres --clear-groups)
  chown postgres "$data"
  "${as[@]}" $pg/initdb -U postgres -A trust --locale=C -D "$data/1" >initdb.log
  cat >>"$data/1/postgresql.conf" <<CONF
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 300
shared_buffers = 2GB
wal_buffers = 64MB
max_wal_size = 2GB
wal_keep_size = 1GB
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
wal_retrieve_retry_interval = 100ms
CONF
  for n in 1 2 3; do
    [ $n = 1 ] || "${as[@]}" $pg/pg_basebackup -h 127.0.0.1 -p $((PORT + 1)) -U postgres -c fast -R -D "$data/$n"
    start "postgres$n" "${as[@]}" $pg/postgres -D "$data/$n" -p $((PORT + n))
    node[n]=$!
    await sql $n -c 'SELECT 1'
  done
  addr[0]=127.0.0.1:$PORT
  start service env GOGC=400 "$bench" "$system" "${addr[0]}" "host=127.0.0.1,127.0.0.1,127.0.0.1 \
    port=$((PORT + 1)),$((PORT + 2)),$((PORT + 3)) user=postgres sslmode=disable \
    target_session_attrs=read-write connect_timeout=1 pool_max_conns=${POOL:-128}"
  service=$!
}
start_batching() { POOL=${POOL:-12} start_postgres; }
# Promotes the standby that has received the most, and points the other at it.
promote() {
  local new=2 other=3 lsn="SELECT pg_last_wal_receive_lsn() - '0/0'"
  [ "$(sql 2 -c "$lsn")" -ge "$(sql 3 -c "$lsn")" ] || new=3 other=2
  sql $new -c 'SELECT pg_promote()'
  sql $other -c "ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1 port=$((PORT + new)) user=postgres'" -c 'SELECT pg_reload_conf()'
}
export -f sql promote
export PORT pg

load() {
  GOGC=400 taskset -c "$LOAD_CPUS" "$bench" load -system "$system" -name "$phase" -addrs "${addr[*]}" \
    -servers "${node[*]}" -service "$service" -for "${SECS}s" "${keys[@]}" "$@" | tee -a "$data/results" >&2
}
client() { # DIST RATE; its figures are key=value pairs, on the last line
  taskset -c "$LOAD_CPUS" "$KEELHAUL" --url "https://${addr[1]}" bench --distribution "$1" --rate "$2" \
    --random-ids --mix payment=100 --note-bytes 180 --duration "${SECS}s" 2>/dev/null | tail -n 1 |
    sed -E "s/ wrong=/ keys_wrong=/; s/([a-z0-9_]+)=([^ ]+) ?/\"\1\":\2,/g; s/.*/{&\"name\":\"$phase\"}/" | tee -a "$data/results" >&2
}
fault() { # SIGNAL NODE; clients use only the other nodes, so their own failover is not timed
  local command="kill -$1 $(family "${node[$2]}")" others=("${addr[@]}")
  [ "$system" = postgres ] || unset "others[$2 - 1]"
  [ "$system:$1:$2" != postgres:KILL:1 ] || command+=" || true; promote"
  load -addrs "${others[*]}" -dist uniform -rate "${FAULT_RATE:-200}" -conns 8192 -for "${FAULT_SECS}s" -fault "$command"
}

ulimit -n "$(ulimit -Hn)"
"start_$system"
for phase; do
  IFS=: read -r kind a b <<<"$phase"
  case $kind in
    fill) load -dist fill -for 300s ;;
    sat) load -dist "$a" -conns "$b" ;;
    batch) load -dist "$a" -conns "$b" -batch 500 ;;
    open) load -dist "$a" -rate "$b" -conns 2048 ;;
    client) client "$a" "${b:-0}" ;;
    stop) fault STOP "$a" ;;
    kill) fault KILL "$a" ;;
    *) echo "unknown phase $phase" >&2 && exit 2 ;;
  esac
done
echo "{\"system\":\"$version\",\"server_cpus\":\"$SERVER_CPUS\",\"disk_mib\":$(du -sm "$data" | cut -f1),\"phases\":[$(paste -sd, "$data/results")]}" >"$system.json"
"$bench" brief "$system" <"$data/results"
! grep -qv '"keys_wrong":0,' "$data/results"
