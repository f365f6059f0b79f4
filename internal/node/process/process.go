// Package process sets up a process that a node has to itself: its memory, its threads and its log.
package process

import (
	"log/slog"
	"runtime"
	"runtime/debug"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// Tune fits Go's runtime to a node with that budget of memory.
func Tune(budget int64, log *slog.Logger) {
	limitMemory(budget)
	debug.SetMaxStack(maxStack)
	if err := env.RelaxTimers(runtime.GOMAXPROCS(0)); err != nil {
		log.Debug("cannot set a timer slack, which saves processor time; build with CGO_ENABLED=0", "err", err)
	}
}
