package host

import (
	"runtime"
	"sync"
	"time"
)

const (
	// busyVisitTime is what a visit is allowed for each of a node's cores while the node has requests. It costs
	// its three replicas about 100 µs in all, so the sweep then takes a twentieth of the cluster's time.
	busyVisitTime = 2 * time.Millisecond
	// stepVisits is what a step's walk and its entry cost, counted in visits.
	stepVisits = 4
	// busyFor is how long after its last request a node counts as having some.
	busyFor = time.Second
)

// sweepPace spaces the steps of all of a node's sweeps. The admission queue alone would give them whatever
// time this node has to spare, and it sees nothing of the followers, whose appliers turns wait for too.
type sweepPace struct {
	mu        sync.Mutex
	requests  uint64 // the node's count at the last step
	busyUntil time.Time
	next      time.Time // when a step may begin
}

// wait returns how long a step must wait.
func (p *sweepPace) wait(requests uint64, visits int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if requests != p.requests {
		p.requests, p.busyUntil = requests, now.Add(busyFor)
	}
	if now.After(p.busyUntil) {
		return 0
	}
	wait := max(p.next.Sub(now), 0)
	p.next = now.Add(wait + busyVisitTime*time.Duration(stepVisits+visits)/time.Duration(runtime.GOMAXPROCS(0)))
	return wait
}
