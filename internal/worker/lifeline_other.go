//go:build !linux

package worker

import "os"

// killAtHangUp needs Linux. Elsewhere a worker's own thread watches the pipe.
func killAtHangUp(*os.File, int) error { return nil }
