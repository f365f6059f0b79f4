#!/bin/sh
# Records what clients send and get back while real nodes fail, and checks the record against the promises.
# As root, from the project's root:  run.sh [-seed N] [-nodes 3] [-tls] [-seconds 150] [-faults kill,cut,...]
# It needs unshare, nsenter, ip, tc, nft and strace. It exits 1 on a violation, and 2 if it could not run.
# build.sh says what RACE=1 and FROM=COMMIT do.
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
test/record/build.sh "$work" "$@" || exit 2
unshare --net --mount --pid --fork --kill-child --mount-proc "$work/record" -dir "$work" "$@"
