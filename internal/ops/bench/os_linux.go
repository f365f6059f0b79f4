package bench

import (
	"os/exec"
	"syscall"
	"time"
)

// sleepPrecisely sleeps for d or less. An idle Go program's timers are up to a
// millisecond late on Linux, which would be counted against the cluster.
func sleepPrecisely(d time.Duration) {
	span := syscall.NsecToTimespec(d.Nanoseconds())
	_ = syscall.Nanosleep(&span, nil)
}

// dieWithUs keeps a node from outliving a benchmark that is killed.
func dieWithUs(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
