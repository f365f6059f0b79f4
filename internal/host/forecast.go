package host

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/limits"
)

const (
	// forecastTurns is about how many turns a forecast remembers a large one for.
	forecastTurns = 256
	// workspacePerRun sets how many runs of a handler may be under way. It is the most that one writes.
	workspacePerRun = limits.Change
	// quickRun is the longest that a handler takes if it only computes, on little data.
	quickRun = time.Millisecond
	// slowRun is too long, for a run that writes little, to be the scheduler's doing.
	slowRun = 25 * time.Millisecond
	// maxPlaceWait is longer than it takes to compute the largest output.
	maxPlaceWait = 250 * time.Millisecond
)

// forecast is how much a handler writes beyond the state and the message that it is given.
//
// That is known only afterwards. To reserve the limit would allow a turn or two at once, so a
// turn reserves the most that its handler has lately needed. It may be wrong, and Go would
// begin a thousand runs before the first had ended to say so. Hence only a few run at once.
//
// That costs a quick handler nothing. But no actor may wait for a slow one, so once a run has
// been slow or had to wait long, the handler counts as slow: its forecast is trusted, and any number may run.
// Until a first run has ended there is nothing to trust, so that one is waited for.
type forecast struct {
	bytes  atomic.Int64
	places chan struct{}

	tried     chan struct{} // closed when a run has ended
	markTried func()

	born      time.Time
	slowUntil atomic.Int64 // since born
}

func newForecast(places int) *forecast {
	tried := make(chan struct{})
	return &forecast{
		places: make(chan struct{}, places), born: time.Now(),
		tried: tried, markTried: sync.OnceFunc(func() { close(tried) }),
	}
}

// run is one run of a handler.
type run struct {
	forecast *forecast
	placed   bool
	began    time.Duration
}

// begin waits until a run may begin. No run lasts longer than timeout.
func (f *forecast) begin(timeout time.Duration) run {
	now := time.Since(f.born)
	if f.slow(now) {
		return run{f, false, now}
	}
	select {
	case f.places <- struct{}{}:
		return run{f, true, now}
	default:
	}
	patience := time.NewTimer(maxPlaceWait)
	defer patience.Stop()
	placed := false
	select {
	case f.places <- struct{}{}:
		if now = time.Since(f.born); f.slow(now) {
			<-f.places // and so all who wait go on
		} else {
			placed = true
		}
	case <-patience.C:
		<-f.tried
		now = time.Since(f.born)
		f.slowUntil.Store(int64(now + timeout))
	}
	return run{f, placed, now}
}

func (f *forecast) slow(now time.Duration) bool { return int64(now) < f.slowUntil.Load() }

// end notes what the run wrote. A handler stays slow for twice as long as a slow run took.
func (r run) end(bytes int) {
	f := r.forecast
	for {
		old := f.bytes.Load()
		next := max(int64(bytes), old-old/forecastTurns)
		if next == old || f.bytes.CompareAndSwap(old, next) {
			break
		}
	}
	now := time.Since(f.born)
	if took := now - r.began; took > slowRun && bytes <= covered || took > quickRun && f.slow(now) {
		f.slowUntil.Store(max(f.slowUntil.Load(), int64(now+2*took)))
	}
	r.cancel()
}

// cancel ends a run that has shown nothing.
func (r run) cancel() {
	if r.placed {
		r.forecast.markTried()
		<-r.forecast.places
	}
}
