//go:build !linux

package bench

import (
	"os/exec"
	"time"
)

func sleepPrecisely(d time.Duration) { time.Sleep(d) }

func dieWithUs(*exec.Cmd) {}
