package host

import (
	"os"
	"strconv"
)

func knob(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return otherwise
}

var convoys = knob("CONVOY", 0)

// convoy runs the lanes that one batch has woken on one worker. It has no alarm, so it only shows a bound.
type convoy struct{ lanes []*lane }

func (c *convoy) perform(w *worker) bool {
	for _, l := range c.lanes {
		if !l.perform(w) {
			return false
		}
	}
	return true
}
