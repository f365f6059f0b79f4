#!/bin/sh
# Has the release 3d76f26 write depot.zip. Run it in this folder.
set -eu
old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive 3d76f26 | tar -x -C "$old"
mkdir "$old/test/sweep"
cp ../depot_test.go write_test.go "$old/test/sweep"
OUT="$PWD/depot.zip" go -C "$old" test ./test/sweep -run TestWrite -count 1
