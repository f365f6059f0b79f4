#!/usr/bin/env bash
# usage: next.sh PLAN SECONDS     Runs the next line of a plan: jobs, parted by "|". None starts once SECONDS have passed since the first.
cd "$(dirname "$0")"
[ -e /tmp/sitting ] || echo "0 $(date +%s)" >/tmp/sitting
read -r done began </tmp/sitting
echo "$((done + 1)) $began" >/tmp/sitting
cpu() { awk '$1 == "cpu" { for (i = 2; i <= 9; i++) all += $i; print all, $9 }' /proc/stat; }
IFS='|' read -ra jobs < <(sed -n "$((done + 1))p" "$1")
for job in "${jobs[@]}"; do
  (($(date +%s) - began < $2)) || { echo "no time for $job" && continue; }
  late=$(($(date +%s) - ${3:-0})) # the third argument is a time by which the last job must start
  [[ $job != drill* ]] || late=$((late + 150))
  ((late < 0 || late > 3600)) || { echo "no time for $job" && continue; }
  read -r all stolen < <(cpu)
  from=$SECONDS
  printed=$(timeout "${LIMIT:-240}" bash -c "$(sed -E 's/^ *(([A-Z_]+=[^ ]+ )*)/\1.\/jobs.sh /' <<<"$job")" 2>&1 </dev/null)
  read -r all2 stolen2 < <(cpu)
  echo "$printed [$((SECONDS - from))s st$((100 * (stolen2 - stolen) / (all2 - all + 1)))]"
done
