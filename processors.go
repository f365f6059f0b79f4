//go:build unix

package keelhaul

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/node"
)

func ownProcessors() node.Processors { return processors{} }

type processors struct{}

func (processors) Used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// KeepOne restores not only the number, but also Go's habit of following the
// container's limit, unless the operator or the program chose a number of their own.
func (processors) KeepOne() (restore func()) {
	had := runtime.GOMAXPROCS(0)
	restore = func() { runtime.GOMAXPROCS(had) }
	if os.Getenv("GOMAXPROCS") == "" {
		if runtime.SetDefaultGOMAXPROCS(); runtime.GOMAXPROCS(0) == had {
			restore = runtime.SetDefaultGOMAXPROCS
		}
	}
	runtime.GOMAXPROCS(1)
	return restore
}
