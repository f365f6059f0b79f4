package host

import (
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
)

const (
	// lookEvery is the longest sleep, since the wall clock may step.
	lookEvery = time.Second
	// retryFailed is the wait before timers whose turns failed fire again.
	retryFailed = time.Second
)

// timers finds a shard's timers as they come due. They stay on the disk, in due order
// within each slice. Memory holds one time for each slice, however many timers there are.
//
// To fire one twice is harmless: its turn looks it up, and finds it gone.
type timers struct {
	*shard
	agenda journal.Agenda // a service's calls come due in the same way
	wake   chan struct{}
	laps   int // that watch has begun; only its goroutine uses this

	mu      sync.Mutex
	next    []int64               // by slice: no timer before this awaits firing
	reading dueSlice              // what watch has taken out of next, and is not through with
	untilMs int64                 // later timers are another scan's
	wakeAt  int64                 // when run will look again
	failed  map[ident.Slice]int64 // the earliest whose turn failed
	retryAt time.Time
}

func newTimers(sh *shard, agenda journal.Agenda) *timers {
	r := sh.session.Range()
	return &timers{
		shard: sh, agenda: agenda, wake: make(chan struct{}, 1), reading: dueSlice{fromMs: journal.Never}, untilMs: journal.Never,
		next: slices.Repeat([]int64{journal.Never}, int(r.End-r.Start)), failed: map[ident.Slice]int64{},
	}
}

// expect notes that a slice has a committed timer due at dueMs.
func (t *timers) expect(slice ident.Slice, dueMs int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if dueMs > t.untilMs {
		return
	}
	t.lower(slice, dueMs)
	if dueMs < t.wakeAt {
		wake.Up(t.wake)
	}
}

// takeOn gives a timer to a scan that goes only as far as it has been given any.
func (t *timers) takeOn(f journal.Firing) {
	t.mu.Lock()
	t.untilMs = max(t.untilMs, f.DueMs)
	t.mu.Unlock()
	t.expect(f.Actor.Slice(), f.DueMs)
}

// awaitsFrom is the earliest time at which a slice may have a timer that is yet to be fired.
func (t *timers) awaitsFrom(slice ident.Slice) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	next := t.next[slice-t.session.Range().Start]
	if t.reading.slice == slice {
		return min(next, t.reading.fromMs)
	}
	return next
}

func (t *timers) lower(slice ident.Slice, dueMs int64) {
	next := &t.next[slice-t.session.Range().Start]
	*next = min(*next, dueMs)
}

// watch calls fire for what comes due, until the session ends.
func (t *timers) watch(fire func(journal.Firing)) {
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for {
		select {
		case <-alarm.C:
		case <-t.wake:
		case <-t.session.Context().Done():
			return
		}
		now := t.nowMs()
		t.beginLap()
		for d := t.takeDue(t.session.Range().Start, now); d.fromMs != journal.Never; d = t.takeDue(d.slice+1, now) {
			next, err := t.session.Due(t.agenda, d.slice, d.fromMs, d.toMs, fire)
			if err != nil {
				return
			}
			t.expect(d.slice, next)
		}
		if sleep, ok := t.plan(); ok {
			if alarm.Reset(sleep); t.byAge() {
				t.session.SaveAge()
			}
		}
	}
}

func (t *timers) byAge() bool { return t.agenda != journal.Timers && t.agenda != journal.Endings }

// nowMs is how far the agenda is due. Under a hold no attempt is, and no ending but those of stopped calls.
func (t *timers) nowMs() int64 {
	switch held := t.agenda != journal.Timers && t.session.Hold().Held; {
	case t.byAge() && t.holdOf(t.session, string(t.agenda)).Held:
		return -lookEvery.Milliseconds()
	case held:
		return 0
	case t.byAge():
		return t.session.AgeMs()
	}
	_, reached := t.Time()
	return reached.UnixMilli()
}

// timeOf is the time of a job's turn.
func (c *commons) timeOf(j *job) time.Time {
	if j.timer != "" {
		return c.TimerTime()
	}
	now, _ := c.Time()
	return now
}

type dueSlice struct {
	slice        ident.Slice
	fromMs, toMs int64
}

// beginLap takes in the timers that have failed, if it is time to.
func (t *timers) beginLap() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wakeAt, t.laps = 0, t.laps+1
	if len(t.failed) > 0 && !time.Now().Before(t.retryAt) {
		for slice, dueMs := range t.failed {
			t.lower(slice, dueMs)
		}
		clear(t.failed)
	}
}

// takeDue finds the next slice to look at, from one on, and forgets its time. If there is none, fromMs is [journal.Never].
func (t *timers) takeDue(from ident.Slice, now int64) dueSlice {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reading = dueSlice{fromMs: journal.Never}
	rest := t.next[from-t.session.Range().Start:]
	if i := slices.IndexFunc(rest, func(dueMs int64) bool { return dueMs <= now }); i >= 0 {
		t.reading, rest[i] = dueSlice{from + ident.Slice(i), rest[i], min(now, t.untilMs)}, journal.Never
	}
	return t.reading
}

// plan says how long to sleep, if there is anything to wake for.
func (t *timers) plan() (sleep time.Duration, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wakeAt = slices.Min(t.next)
	now := t.nowMs()
	ms := max(min(t.wakeAt, now+lookEvery.Milliseconds())-now, 1)
	return time.Duration(ms) * time.Millisecond, t.wakeAt != journal.Never || len(t.failed) > 0
}

func (t *timers) fail(f journal.Firing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.failed) == 0 {
		t.retryAt = time.Now().Add(retryFailed)
		wake.Up(t.wake)
	}
	t.untilMs = max(t.untilMs, f.DueMs)
	slice := f.Actor.Slice()
	if earliest, ok := t.failed[slice]; !ok || f.DueMs < earliest {
		t.failed[slice] = f.DueMs
	}
}
