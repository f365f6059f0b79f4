#!/bin/sh
# fuzz.sh TIME JOBS runs every Fuzz function in the repository, JOBS at a time, with a process for each
# because go test takes only one. Go saves an input that fails under the package's testdata/, where
# go test replays it: commit it with the fix.
grep -r --include='*_test.go' '^func Fuzz' . | sed -E 's|^(.*)/[^/]*:func (Fuzz[A-Za-z0-9_]*)\(.*|\1 \2|' |
	xargs -P "$2" -L 1 sh -c '
		if output=$(go test "$1" -run "^$" -fuzz "^$2\$" -fuzztime "$0" -fuzzminimizetime 100x -parallel 2 2>&1); then
			printf "ok    %-36s %-20s %s\n" "$1" "$2" "$(echo "$output" | grep -o "execs: [0-9]*" | tail -n 1)"
		else
			printf "%s\nFAIL  %s %s\n" "$output" "$1" "$2"
			exit 1
		fi' "$1"
