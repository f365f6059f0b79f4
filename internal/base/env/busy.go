package env

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// systemBusy is [Env.Busy]. It adds up each period by itself, since a container can be resized while it runs.
func systemBusy() func() time.Duration {
	var mu sync.Mutex
	var used, busy time.Duration
	cgroups, own := os.DirFS("/sys/fs/cgroup"), ownCgroup()
	return func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
		now := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		busy += time.Duration(float64(now-used) / withinQuota(float64(Cores()), cgroups, own))
		used = now
		return busy
	}
}

// ownCgroup is the process's path in the unified hierarchy, from its root.
func ownCgroup() string {
	self, err := procfs.Self()
	if err != nil {
		return "."
	}
	groups, _ := self.Cgroups() // if it fails, only the root's quota counts
	for _, g := range groups {
		if g.HierarchyID == 0 {
			return path.Join(".", g.Path)
		}
	}
	return "."
}

// withinQuota lowers a number of cores to the least quota of a cgroup and its parents. Go rounds that up, to two
// at least, so a container with half a core would seem a quarter busy when it is saturated.
func withinQuota(cores float64, cgroups fs.FS, dir string) float64 {
	text, _ := fs.ReadFile(cgroups, path.Join(dir, "cpu.max"))
	var quota, period float64
	if _, err := fmt.Sscan(string(text), &quota, &period); err == nil && quota > 0 && period > 0 { // or it says "max"
		cores = min(cores, quota/period)
	}
	if dir == "." {
		return cores
	}
	return withinQuota(cores, cgroups, path.Dir(dir))
}
