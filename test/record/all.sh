#!/bin/sh
# Plays the lines of runs.txt and then the edges, JOBS at a time, and fails unless all pass.
# As root, from the project's root:  all.sh [SEED... edges]
out=out/promises
if [ "$1" = -seed ]; then
	test/record/run.sh "$@" -keep $out >"$out/seed-$2.txt" 2>&1 && verdict=held || verdict=FAILS
	echo "$verdict $*"
	grep -e VIOLATION -e 'could not run' -e '^seed' "$out/seed-$2.txt" | cut -c-300 | sed 's/^/      /'
	[ $verdict = held ]
	exit
fi

seeds='[0-9]+' edges=$([ $# = 0 ] && echo yes) failed=0
[ $# = 0 ] || seeds=$(echo "$*" | tr ' ' '|')
for name; do
	if [ "$name" = edges ]; then
		edges=yes
	elif ! grep -q "^-seed $name " test/record/runs.txt; then
		echo "test/record/runs.txt has no seed $name; play a new one with test/record/run.sh" >&2
		exit 2
	fi
done
mkdir -p $out
grep -E "^-seed ($seeds) " test/record/runs.txt | xargs -r -L1 -P"${JOBS:-3}" "$0" || failed=1
if [ "$edges" ]; then
	test/record/edges.py >$out/edges.txt 2>&1 || failed=1
	cat $out/edges.txt
	test/record/waiting_repeats/run.py || failed=1
	test/record/kinds_of_mail/run.py || failed=1
fi
exit $failed
