#!/bin/sh
# Builds the recorder's programs into the folder $1. The recorder's options follow.
# RACE=1 builds the nodes with the race detector. FROM=COMMIT adds that commit's, which nodes run until the fault `upgrade`.
# A process cannot have a wall clock of its own, so with -clocks the nodes' time.Now adds the seconds that it finds in the file $CLOCK_FILE.
set -e
export CGO_ENABLED=0
go build -o "$1/" ./cmd/keelhaul ./test/record
time=$(go env GOROOT)/src/time/time.go
sed '/^func Now() Time {/,/^}/s/:= runtimeNow()$/&; sec += *wrongBy/; s/^import ($/&"syscall"; "unsafe"/' "$time" >"$1/time.go.txt"
grep -q 'sec += \*wrongBy' "$1/time.go.txt"
cat >>"$1/time.go.txt" <<'END'

var wrongBy = new(int64)

func init() {
	name, _ := syscall.Getenv("CLOCK_FILE")
	if fd, err := syscall.Open(name, syscall.O_RDONLY|syscall.O_CLOEXEC, 0); err == nil {
		page, _ := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		wrongBy = (*int64)(unsafe.Pointer(&page[0]))
	}
}
END
echo "{\"Replace\": {\"$time\": \"$1/time.go.txt\"}}" >"$1/overlay.json"
case " $* " in *" -clocks "*) overlay=$1/overlay.json ;; *) overlay= ;; esac
CGO_ENABLED=${RACE:-0} go build ${RACE:+-race} -overlay "$overlay" -o "$1/" ./examples/parcelwise
if [ "$FROM" ]; then
	mkdir "$1/from"
	git archive "$FROM" | tar -x -C "$1/from"
	go build -C "$1/from" -trimpath -o "$1/parcelwise.from" ./examples/parcelwise
	rm -r "$1/from"
fi
