package host

import (
	"sync"
	"time"
)

// watchdogLooks is how often a watchdog looks in one timeout.
const watchdogLooks = 4

// watchdog is a timer for one that is set and stopped far more often than it goes off. It
// leaves Go's own timer running meanwhile, which then finds out for itself whether it is due.
//
// The clock runs on while the process is paused. So it looks several times in each timeout, and a look that comes
// very late adds that time. Only one does, or calls that spin would be spared for starving the node.
type watchdog struct {
	bark func()
	born time.Time

	mu       sync.Mutex
	timer    *time.Timer
	ticking  bool          // it will look, no later than due
	due      time.Duration // since born; zero while stopped
	lookAt   time.Duration // likewise, while it is ticking
	timeout  time.Duration
	extended bool // since it was set
}

func newWatchdog(bark func()) *watchdog { return &watchdog{bark: bark, born: time.Now()} }

// set has bark called after the timeout, which must be the same each time.
func (d *watchdog) set(timeout time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Since(d.born)
	if d.due, d.timeout, d.extended = now+timeout, timeout, false; !d.ticking {
		d.tick(now)
	}
}

// tick plans the next look.
func (d *watchdog) tick(now time.Duration) {
	wait := min(d.due-now, d.timeout/watchdogLooks)
	if d.lookAt, d.ticking = now+wait, true; d.timer == nil {
		d.timer = time.AfterFunc(wait, d.look)
	} else {
		d.timer.Reset(wait)
	}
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
	now, set := time.Since(d.born), d.due != 0
	if late := now - d.lookAt; set && !d.extended && late > d.timeout/watchdogLooks {
		d.due, d.extended = min(d.due+late, now+d.timeout), true
	}
	left := d.due - now
	if d.ticking = false; set && left > 0 {
		d.tick(now)
	} else {
		d.due = 0
	}
	d.mu.Unlock()
	if set && left <= 0 {
		d.bark()
	}
}
