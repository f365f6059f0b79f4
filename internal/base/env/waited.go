package env

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"
)

// threadsWaited is [Env.Waited], by what Linux says of each thread. Where there are
// no such files it is zero.
func threadsWaited(threads int) (waited, ran time.Duration) {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // the pattern is well formed
	for _, path := range paths {
		text, _ := os.ReadFile(path) // the thread may have ended
		var r, w time.Duration
		if _, err := fmt.Sscan(string(text), &r, &w); err == nil {
			ran, waited = ran+r, waited+w
		}
	}
	return waitedForOthers(ran, waited, threads, runtime.NumCPU()), ran
}

// waitedForOthers leaves out what the threads may have waited for each other. If Go
// runs more of them than there are cores, the extra ones queue behind each that runs,
// even on a machine with nothing else to do.
func waitedForOthers(ran, waited time.Duration, threads, cores int) time.Duration {
	return waited - ran/time.Duration(cores)*time.Duration(max(threads-cores, 0))
}
