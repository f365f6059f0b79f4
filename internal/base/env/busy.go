package env

import (
	"syscall"
	"time"
)

// processorsBusy is [Env.Busy].
func processorsBusy() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) / time.Duration(Cores())
}
