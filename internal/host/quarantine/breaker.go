package quarantine

import "time"

// breaker is a circuit breaker for code with [refuseAbandoned] calls that have never returned. Each further one would
// leak a goroutine, and perhaps a socket. But those may hang for ever, long after their service is back. So one call
// in each [probation] is let through as a trial. Once any call returns, all may run, until the next is abandoned.
//
// A nil breaker stops nothing. [Quarantine.mu] guards it.
type breaker struct {
	open    bool      // no call has returned since the last was abandoned
	trial   callID    // may run although it is open
	trialAt time.Time // when the last was chosen
}

// tripped is the breaker after a call has been abandoned.
func (b *breaker) tripped() *breaker {
	if b == nil {
		return &breaker{open: true, trialAt: time.Now()}
	}
	return &breaker{open: true, trialAt: b.trialAt}
}

func (b *breaker) reset() {
	if b != nil {
		b.open = false
	}
}

// offerTrial makes a call the trial, if one is due.
func (b *breaker) offerTrial(id callID) {
	if b.stops(id) && time.Since(b.trialAt) >= probation {
		b.trial, b.trialAt = id, time.Now()
	}
}

func (b *breaker) stops(id callID) bool { return b != nil && b.open && b.trial != id }
