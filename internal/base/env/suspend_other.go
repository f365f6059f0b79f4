//go:build !linux

package env

import "time"

// sleptSinceBoot is zero, since it is read only on Linux.
func sleptSinceBoot() time.Duration { return 0 }
