package env

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// threadsWaited adds up what Linux says of each thread: how long it has been
// ready to run without a processor. Where there is no such file it is zero.
func threadsWaited() (total time.Duration) {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // the pattern is well formed
	for _, path := range paths {
		text, _ := os.ReadFile(path) // the thread may have ended
		if fields := strings.Fields(string(text)); len(fields) == 3 {
			ns, _ := strconv.ParseInt(fields[1], 10, 64)
			total += time.Duration(ns)
		}
	}
	return total
}
