#!/usr/bin/env bash
# usage (as root): failover.sh restate|keelhaul [FAULT...]
# Kills and stops each of the three nodes in turn, on a fresh cluster each time, and prints
# the longest wait of a send under each fault, in milliseconds, as one line of JSON. The
# nodes need not be alike, and Restate's are not.
# null is a run that did not end well. Mostly a send went unanswered for a minute; stderr says.
# Settings: those of run.sh.
set -euo pipefail
system=${1:?usage: failover.sh restate|keelhaul [FAULT...]}
shift
[ $# -gt 0 ] || set -- kill:{1,2,3} stop:{1,2,3}
export WORK=${WORK:-${TMPDIR:-/tmp}/peerbench} FAULT_RATE=${FAULT_RATE:-50} FAULT_SECS=${FAULT_SECS:-12}

for fault; do
  if "$(dirname "$0")/run.sh" "$system" "$fault" >&2; then
    jq '.phases[0] | {(.name): .max_ms}' "$WORK/$system.json"
  else
    echo "{\"$fault\": null}"
  fi
done | jq -cs --arg system "$system" "{\$system, rate: $FAULT_RATE, longest_wait_ms: add}"
