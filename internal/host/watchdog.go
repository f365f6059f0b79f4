package host

import (
	"sync"
	"time"
)

// watchdog is a timer for one that is set and stopped far more often than it goes off. It
// leaves Go's own timer running meanwhile, which then finds out for itself whether it is due.
type watchdog struct {
	bark func()
	born time.Time

	mu      sync.Mutex
	timer   *time.Timer
	ticking bool          // it will look, no later than due
	due     time.Duration // since born; zero while stopped
}

func newWatchdog(bark func()) *watchdog { return &watchdog{bark: bark, born: time.Now()} }

// set has bark called after the timeout, which must be the same each time.
func (d *watchdog) set(timeout time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.due = time.Since(d.born) + timeout; d.timer == nil {
		d.timer = time.AfterFunc(timeout, d.look)
	} else if !d.ticking {
		d.timer.Reset(timeout)
	}
	d.ticking = true
}

// stop reports false if it is too late.
func (d *watchdog) stop() (inTime bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	inTime, d.due = d.due != 0, 0
	return inTime
}

// close frees the timer of one that is stopped.
func (d *watchdog) close() {
	if d.timer != nil {
		d.timer.Stop()
	}
}

func (d *watchdog) look() {
	d.mu.Lock()
	left, set := d.due-time.Since(d.born), d.due != 0
	if d.ticking = set && left > 0; d.ticking {
		d.timer.Reset(left)
	} else {
		d.due = 0
	}
	d.mu.Unlock()
	if set && left <= 0 {
		d.bark()
	}
}
