package replication

import "time"

// busyShare of its processors in use is where a node's waits begin to grow.
const busyShare = 0.6

// pressure tells whether a node is short of processors, or of anything else of its own. It is the ticker's own.
type pressure struct {
	at     time.Time
	worked time.Duration // by [env.Env.Busy], then

	// Both are false on a node that cannot measure.
	pressed, spare bool
}

// note runs at each beat. Stolen time is no work, so a robbed node shows its want only by being overloaded.
func (p *pressure) note(now time.Time, worked time.Duration, overloaded bool) {
	busy := (worked - p.worked).Seconds() >= busyShare*now.Sub(p.at).Seconds()
	p.at, p.worked = now, worked
	p.pressed = busy || overloaded
	p.spare = !p.pressed
}
