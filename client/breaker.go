package client

import "time"

const (
	// trialActors is how many lines, and reads, an open breaker lets through at a time. It
	// is more than one, so that a stuck actor is not taken for a stuck shard.
	trialActors = 4

	// A stranded shard is tried only because the routes may be wrong: every strandedTrial,
	// or less often if so many are stranded that trials would come closer than trialGap.
	strandedTrial = 8 * time.Second
	trialGap      = 200 * time.Millisecond
)

// breaker is a shard's circuit breaker. It has no clock and no lock.
//
// While it is open, what is meant for the shard waits, but for a trial now and then. The
// first success closes it. A cut can strand thousands of shards, and to try them all would
// load the nodes more than the real traffic does. So if the routes call the shard stranded,
// trials are rare, and it is the routes that close the breaker: one request keeps them fresh for all.
type breaker struct {
	open      bool
	stranded  bool
	worked    time.Time // when a request last did
	trials    int
	nextTrial time.Time
}

// succeeded notes that the shard works, and reports whether that closes the breaker.
func (b *breaker) succeeded(now time.Time) (closed bool) {
	closed, *b = b.open, breaker{worked: now}
	return closed
}

// failed notes the failure of a request, and reports whether that opens the breaker. It
// does not if something has worked since the request left: the trouble is then with one actor.
func (b *breaker) failed(left, now time.Time, j jitter) (opened bool) {
	if b.open || b.worked.After(left) {
		return false
	}
	b.open, b.nextTrial = true, now.Add(j.backoff(1, 0))
	return true
}

type verdict uint8

const (
	keepWaiting verdict = iota
	makeTrial
	nowClosed
)

// poll tells an open breaker whether the routes call its shard stranded, and for how many
// shards something waits in all.
func (b *breaker) poll(stranded bool, waiting int, now time.Time, j jitter) verdict {
	rarely := func() time.Time { return now.Add(j.spread(max(strandedTrial, time.Duration(waiting)*trialGap) / 2)) }
	switch {
	case b.stranded && !stranded:
		*b = breaker{worked: b.worked}
		return nowClosed
	case stranded && !b.stranded:
		b.stranded, b.nextTrial = true, rarely()
		return keepWaiting
	case now.Before(b.nextTrial):
		return keepWaiting
	}
	if b.trials++; stranded {
		b.nextTrial = rarely()
	} else {
		b.nextTrial = now.Add(j.backoff(b.trials+1, 0))
	}
	return makeTrial
}
