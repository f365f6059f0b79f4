#!/bin/bash
# usage: http.sh PHASE...   each DIST:CONNS; profiles the first if TOP is set
dir=$(mktemp -dp .) nodes=() addrs=()
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; rm -rf "$dir"' EXIT
ulimit -n $(ulimit -Hn)
bin/keelhaul keys new $dir/keys >/dev/null 2>&1
export KEELHAUL_CA=$dir/keys/ca.crt KEELHAUL_TOKEN_FILE=$dir/keys/admin.token
a=127.0.0.1
for n in 1 2 3; do
 taskset -c 0-11 bin/parcelwise serve --keys $dir/keys --name n$n --machine m$n --data $dir/$n --http $a:2770$n --listen $a:274${n}0 --pprof $a:2780$n --join $a:27410,$a:27420 >$dir/$n.log 2>&1 &
 nodes+=($!) addrs+=($a:2770$n)
done
bin/keelhaul --url https://$a:27701 init --nodes 3 --wait 15s >/dev/null 2>&1 || exit 1
m() { curl -sk --noproxy '*' -H "Authorization: Bearer $(cat $KEELHAUL_TOKEN_FILE)" "$@"; }
load() { GOGC=400 taskset -c 16-27 bin/peerbench load -system keelhaul -addrs "${addrs[*]}" -servers "${nodes[*]}" -keys $dir/keys "$@"; }
load -dist fill -for 300s >/dev/null
for p; do
 load -dist ${p%:*} -conns ${p#*:} -for ${SECS:-5}s | jq -r '"'$p' \(.turns_per_s)/s \(.server_cpu_us)us p50 \(.p50_ms) p99 \(.p99_ms) sync \(.disk_sync_p50_ms) retries \(.retries) wrong \(.keys_wrong)"'
done
if [ -n "$TOP" ]; then
 for n in 1 2 3; do (sleep 2.5; m -o $dir/p$n "https://$a:2780$n/debug/pprof/profile?seconds=3") & done
 load -dist ${TOP%:*} -conns ${TOP#*:} -for 4s >/dev/null
 go tool pprof -top -cum -nodecount=900 bin/parcelwise $dir/p? 2>/dev/null | awk 'NR>8{sub(/.*\//,"",$6); gsub(/[(*)]/,"",$6); printf "%s %.1f\n",$6,$5}' |
 grep -E '^(express.Lane.serve|express.parser.parse|express.response.begin|sealed.clientConn.(Read|Write)|gateway.Gateway.(serve|dispatch|handOn|parseSend|receive|admit)|keys.Ring.Grant|router.(Router.(handle|route)|intake.admit|sendTask.(answer|start))|transport.(in|out)bound.(read|write)|host.(workers.work|worker.take|Host.SendBatch|lane.nextBatch)|replication.(group.(applyLoop|run|do)|writer.(write|acknowledge)Loop|commitScheduler.run|Store.receive)|disk.writeRun|wal.ring.prepare|journal.answers.work|router.sortSingles|admission.Queue.(run|pass)|runtime.(mcall|futex|netpoll|wakep|stealWork|mallocgc|gcBgMarkWorker|selectgo|lock2|newstack|goready|runqgrab|newproc|usleep|osyield|procyield)|sync.Mutex.lockSlow|linux.Syscall6|time.(Now|NewTimer)|poll.setDeadlineImpl) ' | sed 's/^[a-z]*\.//' | paste -sd, 
fi
