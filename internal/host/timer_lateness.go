package host

import (
	"sync"
	"time"
)

// latenessLasts is how long one late timer shows.
const latenessLasts = 5 * time.Second

// timerLateness is the most by which a timer has lately run late. It is zero while all are within a second.
type timerLateness struct {
	mu    sync.Mutex
	worst time.Duration
	at    time.Time
}

func (l *timerLateness) note(late time.Duration) {
	if late < time.Second {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); late >= l.worst || now.Sub(l.at) > latenessLasts/2 {
		l.worst, l.at = late, now
	}
}

func (l *timerLateness) seconds() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.at) > latenessLasts {
		return 0
	}
	return l.worst.Seconds()
}

// noteTimer is for a job whose handler has run, and so has waited for all that it had to.
func (m metrics) noteTimer(j *job) {
	if j.kind != timerJob || j.exchange != "" {
		return
	}
	late := float64(j.now.UnixMilli()-j.fired.DueMs) / 1000
	m.timerDelay.Observe(late)
	if j.fired.KeepsPlace { // any other was set in the past, which is not the node's doing
		m.lateness.note(time.Duration(late * float64(time.Second)))
	}
}
