package env

import (
	"time"

	"github.com/prometheus/procfs"
)

// processorTimes are those of the processors that the process may use, together.
type processorTimes struct {
	busy   time.Duration
	stolen time.Duration // they had work, and the hypervisor ran another machine
}

func readProcessors() (all processorTimes) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return all
	}
	self, err := proc.Self()
	if err != nil {
		return all
	}
	status, _ := self.NewStatus() // if either fails, nothing is counted
	stat, _ := proc.Stat()
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	for _, number := range status.CpusAllowedList {
		cpu := stat.CPU[int64(number)]
		all.busy += seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ)
		all.stolen += seconds(cpu.Steal)
	}
	return all
}
