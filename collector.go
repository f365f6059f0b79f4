package keelhaul

import (
	"os"
	"runtime/debug"
)

// A collection of a few hundred thousand actors marks for some tenths of a second, and most of a busy node's
// slow answers fall within those. What is set here makes them rarer and gentler. An operator's own settings stay.

// roomyGrowth is by how many percent a heap with room may grow between collections. The memory limit still holds.
const roomyGrowth = 300

func collectSeldom() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(roomyGrowth)
	}
}

// threadsFor is the GOMAXPROCS for a process to which Go has given so many of its cores, within the most that its memory allows.
//
// The collector takes a quarter of the processors. From three or six it cannot take whole ones, so it takes them all in
// turns, often at once and for tens of milliseconds. With one thread more it has its own, which the kernel interleaves finely.
// That is not for a container with a quota, which one more thread would use up early.
func threadsFor(given, cores, most int) int {
	if given == cores && (given == 3 || given == 6) {
		given++
	}
	return min(given, most)
}
