package env

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"
)

// systemWaited is [Env.Waited].
func systemWaited(threads int) func() (waited, ran time.Duration) {
	var mu sync.Mutex
	var steal stealMeter
	return func() (waited, ran time.Duration) {
		mu.Lock()
		defer mu.Unlock()
		waited, ran = threadsWaited(threads)
		return waited + steal.read(ran, readProcessors()), ran
	}
}

// stealMeter adds up the process's part of the time that a hypervisor has taken, which Linux counts for no thread.
// That goes by its part of the work, or on a shared machine the process that did least would seem to suffer most.
type stealMeter struct {
	ran, total time.Duration
	last       processorTimes
}

func (m *stealMeter) read(ran time.Duration, now processorTimes) time.Duration {
	if busy := now.busy - m.last.busy; busy > 0 && now.stolen > m.last.stolen && ran > m.ran { // the processors or the threads may have changed
		m.total += time.Duration(float64(now.stolen-m.last.stolen) * min(float64(ran-m.ran)/float64(busy), 1))
	}
	m.ran, m.last = ran, now
	return m.total
}

// threadsWaited goes by what Linux says of each thread. Where there are no such files it is zero.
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
