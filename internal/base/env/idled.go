package env

import (
	"time"

	"github.com/prometheus/procfs"
)

// processorsIdled is [Env.Idled], by what Linux says of each processor. Where there is no /proc it is zero.
func processorsIdled() time.Duration {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	self, err := proc.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus() // if either fails, nothing is counted
	stat, _ := proc.Stat()
	var seconds float64
	for _, cpu := range status.CpusAllowedList {
		seconds += stat.CPU[int64(cpu)].Idle + stat.CPU[int64(cpu)].Iowait
	}
	return time.Duration(seconds * float64(time.Second))
}
