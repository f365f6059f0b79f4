package env

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleptSinceBoot is the difference between the kernel's clock that counts suspension and the one
// that does not. A delay between the readings lessens it, so it takes the best of a few.
func sleptSinceBoot() (slept time.Duration) {
	for range 3 {
		var with, without unix.Timespec
		if unix.ClockGettime(unix.CLOCK_BOOTTIME, &with) == nil && unix.ClockGettime(unix.CLOCK_MONOTONIC, &without) == nil {
			slept = max(slept, time.Duration(with.Nano()-without.Nano()))
		}
	}
	return slept
}
