package env

import (
	"sync/atomic"
	"time"
)

// Pulse makes a node's periodic timers fall due together. What an idle node
// costs is not its work but being woken for it, so six timers that share their
// instants cost little more than one. A nil Pulse aligns nothing.
type Pulse struct {
	origin atomic.Pointer[time.Time]
}

// Start counts all periods from now. It is for falling into step with a library
// that has just started tickers of its own.
func (p *Pulse) Start() {
	if p != nil {
		p.origin.Store(new(time.Now()))
	}
}

// Until returns the time that is left of the current period.
func (p *Pulse) Until(period time.Duration) time.Duration {
	if p != nil {
		if origin := p.origin.Load(); origin != nil {
			return period - time.Since(*origin)%period
		}
	}
	return period
}
