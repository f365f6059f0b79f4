package host

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/ops/outcomes"
)

const (
	// forecastTurns is about how many turns a forecast remembers a large one for.
	forecastTurns = 256
	// workspacePerRun sets how many runs of a handler may be under way. It is about the most that one writes.
	workspacePerRun = limits.Output * 3 / 2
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
// Until a first run has ended there is nothing to trust, so that one is waited for. And only a few
// of those runs may encode their output at once: see [encoder].
type forecast struct {
	name   string // of the handler
	bytes  atomic.Int64
	cost   atomic.Int64 // see [Host.CostOfHandler]
	latest atomic.Int64 // the whole cost of the latest run
	places *admission.Places
	// encoders has as many places again, for the last part of the runs that have none.
	encoders chan struct{}
	// pacing has a place for each run that waits in the admission queue, about as many as one round can let out.
	pacing chan struct{}
	// timerPacing has as many for the timers that wait outside their mailboxes, so that no job in one waits behind them all.
	timerPacing chan struct{}
	// passes let one run for each processor begin with neither a place nor a turn in that queue.
	passes chan struct{}

	outcomes *outcomes.Handler

	tried     chan struct{} // closed when a run has ended
	markTried func()

	born       time.Time
	slowUntil  atomic.Int64 // since born
	quickUntil atomic.Int64 // likewise: a moment after the last run that cost nothing
}

func newForecast(places int) *forecast {
	tried := make(chan struct{})
	return &forecast{
		places: admission.NewPlaces(places), encoders: make(chan struct{}, places), passes: make(chan struct{}, runtime.GOMAXPROCS(0)), born: time.Now(),
		pacing: make(chan struct{}, 6*runtime.GOMAXPROCS(0)), tried: tried, markTried: sync.OnceFunc(func() { close(tried) }),
		timerPacing: make(chan struct{}, 6*runtime.GOMAXPROCS(0)),
	}
}

// CostOfHandler is the processor time that a message's handler is expected to take, as an
// [admission.Task]'s cost. The queue must know beforehand, or a round that is sized for cheap
// sends would let out seconds of work.
//
// A run is timed by the clock, which on a starved machine only ever says too much. So the
// forecast follows a fall at once, and no more than doubles with each run.
func (h *Host) CostOfHandler(actorType, message string) int {
	if typ := h.Types[actorType]; typ != nil && typ.Handlers[message] != nil {
		return int(h.forecasts[typ.Handlers[message]].cost.Load())
	}
	return 0
}

// run is one run of a handler.
type run struct {
	forecast *forecast
	placed   bool
	hasPass  bool
	began    time.Duration
}

// begin waits until a run may begin. No run has longer than timeout, unless it ends a large actor, and that is not waited for.
func (f *forecast) begin(timeout time.Duration) run {
	now := time.Since(f.born)
	if f.slow(now) {
		return run{forecast: f, began: now}
	}
	if f.places.TryTake() {
		return run{forecast: f, placed: true, began: now}
	}
	patience := time.NewTimer(maxPlaceWait)
	defer patience.Stop()
	if f.places.Take(patience.C) {
		now = time.Since(f.born)
		slow := f.slow(now)
		if slow {
			f.places.Release() // and so all who wait go on
		}
		return run{forecast: f, placed: !slow, began: now}
	}
	patience.Reset(timeout)
	select {
	case <-f.tried:
	case <-patience.C:
		f.markTried() // as if the first had overrun
	}
	now = time.Since(f.born)
	f.latest.Store(int64(admission.CostOfRun(maxPlaceWait)))
	f.slowUntil.Store(int64(now + timeout))
	return run{forecast: f, began: now}
}

// slow is also true of a handler that is never quick, though it writes little. The queue lets out
// few of those in a round. If they waited here instead, it would see idle processors and let out more.
func (f *forecast) slow(now time.Duration) bool {
	return int64(now) < f.slowUntil.Load() || f.costly() && f.bytes.Load() <= covered
}

func (f *forecast) latelySlow() bool { return f.slowUntil.Load() != 0 && f.slow(time.Since(f.born)) }

// costly takes several slow runs in a row, which a shortage of processors seldom causes.
func (f *forecast) costly() bool { return beyondQuick(&f.cost) }

func beyondQuick(cost *atomic.Int64) bool { return int(cost.Load()) > admission.CostOfRun(quickRun) }

// beginRun waits until a run may begin. Every run has a place, a turn in the admission queue, or one of a few passes.
// Else all who waited could share the processors until each had overrun: a quick run says nothing of the next.
func (sh *shard) beginRun(f *forecast, paid bool) run {
	paced := paid || sh.pace(f)
	r := f.begin(sh.TurnTimeout)
	if !r.placed && !paced {
		r.hasPass = sh.passOrQueue(f)
		r.began = time.Since(f.born)
	}
	return r
}

// pace has a costly handler's run wait for a round of its own, and reports whether it has. Jobs that were
// admitted one by one gather behind a lock or a read of the disk, and would otherwise all run at once.
func (sh *shard) pace(f *forecast) bool { return f.costly() && sh.awaitRun(f, f.pacing) }

// awaitRun is that wait, with one of some places.
func (sh *shard) awaitRun(f *forecast, places chan struct{}) bool {
	if !acquire(sh.session.Context(), places) {
		return false
	}
	defer func() { <-places }()
	if !f.costly() { // thousands must not pay by a forecast that the first of them has put right
		return false
	}
	sh.queueRun(f, int(f.cost.Load()))
	return true
}

// passOrQueue waits for a pass, or for a turn in the queue. Quick runs soon give back their passes, and runs that sleep
// leave the processors idle, so that the queue moves. Only runs that compute keep others waiting.
func (sh *shard) passOrQueue(f *forecast) (hasPass bool) {
	select {
	case f.passes <- struct{}{}:
		return true
	default:
	}
	select {
	case f.passes <- struct{}{}:
		return true
	case f.pacing <- struct{}{}:
		cost := admission.CostOfRun(slowRun)
		if beyondQuick(&f.latest) {
			cost = int(f.latest.Load())
		}
		sh.queueRun(f, cost)
		<-f.pacing
	case <-sh.session.Context().Done():
	}
	return false
}

func (sh *shard) queueRun(f *forecast, cost int) {
	_, _ = sh.Queue.Wait(sh.session.Context(), admission.Task{Flow: admission.PromisedFlow(f.name), Cost: cost}) // it ends early only with the session
}

// end notes what the run wrote and took. A handler stays slow for twice as long as a slow run took.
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
	took := now - r.began
	f.noteCost(r.began, now)
	if took > slowRun && bytes <= covered || took > quickRun && f.slow(now) {
		f.slowUntil.Store(max(f.slowUntil.Load(), int64(now+2*took)))
	}
	r.cancel()
}

// noteCost takes in one run's time.
//
// One pause of the process makes all the runs under way look slow, and a busy node has enough of those to
// double the cost to its limit. So runs that began among quick ones count as one, however many they are.
func (f *forecast) noteCost(began, ended time.Duration) {
	old, cost := f.cost.Load(), int64(admission.CostOfRun(ended-began))
	if f.latest.Load() != cost {
		f.latest.Store(cost)
	}
	quickUntil := time.Duration(f.quickUntil.Load())
	if cost == 0 && quickUntil < ended+quickRun { // seldom, since all lanes read it
		f.quickUntil.Store(int64(ended + 2*quickRun))
	}
	if cost < old || cost > old && (old == 0 || began >= quickUntil) {
		f.cost.Store(min(cost, 2*old+1))
	}
}

// cancel ends a run that has shown nothing.
func (r run) cancel() {
	if r.placed {
		r.forecast.markTried()
		r.forecast.places.Release()
	} else if r.hasPass {
		<-r.forecast.passes
	}
}

// encoder is the last part of a slow handler's run, in which the runtime makes bytes of what the
// handler has done. That is where a wrong forecast costs memory, and it waits for nothing but a
// processor. So a few go at a time, and those behind them learn of a surprise before they repeat it.
//
// It belongs to the run's goroutine, even once that has been abandoned.
type encoder struct {
	forecast *forecast
	expected int // what the run has reserved for
	placed   bool
	dropped  bool // the forecast has outgrown that, and the run has no output
}

// begin is an [app.Input]'s MayEncode.
func (e *encoder) begin() bool {
	select {
	case e.forecast.encoders <- struct{}{}:
		e.placed = true
	case <-time.After(maxPlaceWait): // an application's MarshalJSON may hang
	}
	e.dropped = int(e.forecast.bytes.Load()) > 2*e.expected+largeWork
	return !e.dropped
}

// end must follow [run.end], so that the next sees the new forecast.
func (e *encoder) end() {
	if e.placed {
		e.placed = false
		<-e.forecast.encoders
	}
}
