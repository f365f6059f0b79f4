package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"time"
)

// CanDelaySyncs says why [Config.SyncDelay] cannot be used here, if it cannot.
func CanDelaySyncs() error {
	if out, err := withSyncDelay(time.Millisecond, "true").CombinedOutput(); err != nil {
		return fmt.Errorf("slow disks need Linux with strace 5.3 or later, and leave to trace: %w %s", err, out)
	}
	return nil
}

// withSyncDelay has strace hold up each of a program's syncs, which takes neither
// root nor a hook in the program. The filter spares all other system calls, and
// with -D the program is still our own child, to signal and to wait for.
func withSyncDelay(delay time.Duration, program string, args ...string) *exec.Cmd {
	if delay == 0 {
		return exec.Command(program, args...)
	}
	const syncs = "fsync,fdatasync"
	return exec.Command("strace", append([]string{
		"-D", "-f", "--seccomp-bpf", "-qq", "-o", os.DevNull,
		"-e", "trace=" + syncs, "-e", fmt.Sprintf("inject=%s:delay_enter=%d", syncs, delay.Microseconds()),
		program,
	}, args...)...)
}
