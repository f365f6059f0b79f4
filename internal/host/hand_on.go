package host

import (
	"slices"
	"time"
)

// A batch that is held up is split among new lanes. That helps if a handler is slow or a read waits for the
// device. But it costs a goroutine and a commit for each part, and so it must not happen just because the node
// is short of processors, or has lost them for a while. The clock cannot tell these apart, and progress can:
// the first look at a batch shows that the process runs, and the second what the lane has done since.

const (
	// batchTime is how long a batch runs before the first look. A full one of quick turns takes about that.
	batchTime = 2 * time.Millisecond
	// A lane is held up if it begins fewer than leastProgress jobs between two looks, which are at least lookTime apart.
	lookTime, leastProgress = time.Millisecond, 4
	// longestRest is the most that passes between two looks at a lane that stands in the line for reads.
	longestRest = 16 * time.Millisecond
)

// batchWatch is what is known of a batch's progress.
type batchWatch struct {
	looked time.Time // zero before the first look
	begun  int       // jobs since then
	rest   time.Duration
}

// lookAfter begins the watch anew.
func (l *lane) lookAfter(d time.Duration) {
	l.watch = batchWatch{rest: d}
	if l.alarm == nil {
		l.alarm = time.AfterFunc(d, l.look)
	} else {
		l.alarm.Reset(d)
	}
}

// look is the lane's alarm. It may come late, and so for a later batch.
func (l *lane) look() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.holdsUpOthers() {
		return
	}
	now, w := time.Now(), &l.watch
	_, jammed := l.shard.reads.Delay()
	switch {
	case w.looked.IsZero() || w.begun >= leastProgress:
		l.flush()
		l.clock, w.looked, w.begun = clockReading{}, now, 0
		l.alarm.Reset(lookTime)
	case now.Sub(w.looked) < lookTime:
		l.alarm.Reset(lookTime)
	case jammed:
		l.letWarmPass()
		l.lookAfter(min(2*w.rest, longestRest))
	default:
		l.split()
	}
}

func (l *lane) holdsUpOthers() bool { return l.shared && l.at < len(l.actors) }

// stepAside is for a job that may be slow. It lets another lane take the next batch, and keeps this one whole.
func (l *lane) stepAside() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.placed {
		l.shard.mu.Lock()
		defer l.shard.unlock()
		l.freePlace()
	}
}

// handOn is for a worker that knows that it will wait, and so need not wait for the alarm.
func (l *lane) handOn() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holdsUpOthers() {
		l.split()
	}
}

// split frees all that waits for the job that is running. The actors behind it go to two
// new lanes. If the first job there is slow too, each of the rest gets its own.
func (l *lane) split() {
	first := l.at == 0
	running, behind := l.freeFinished()
	each := len(behind)/2 + 1
	if first && l.halved {
		each = 1
	}
	for part := range slices.Chunk(behind, each) {
		l.shard.workers.start(&lane{shard: l.shard, actors: slices.Clone(part), halved: true})
	}
	l.shard.metrics.handedOn.Inc()
	l.unshare()
	l.keepOnly(running, nil)
}

// letWarmPass takes the place of a split while reads wait in line, which more lanes would only lengthen.
// The actors that need no read go to one new lane, and the rest stay.
func (l *lane) letWarmPass() {
	var warm, cold []*activation
	running, behind := l.freeFinished()
	for _, a := range behind {
		if a.isWarm() {
			warm = append(warm, a)
		} else {
			cold = append(cold, a)
		}
	}
	if len(warm) > 0 {
		l.shard.workers.start(&lane{shard: l.shard, actors: warm})
		l.shard.metrics.handedOn.Inc()
	}
	l.keepOnly(running, cold)
}

// isWarm reports whether an actor's next turn will probably read nothing.
func (a *activation) isWarm() bool {
	if a.journal == nil {
		return a.shard.session.IsPacked(a.name)
	}
	return a.journal.KnowsItsRows()
}

// freeFinished appends the turns so far, gives their actors back, and lets another lane take the next batch.
func (l *lane) freeFinished() (running *activation, behind []*activation) {
	running, behind = l.actors[l.at], l.actors[l.at+1:]
	l.flush()
	l.shard.mu.Lock()
	defer l.shard.unlock()
	l.giveBack()
	return running, behind
}

func (l *lane) keepOnly(running *activation, behind []*activation) {
	clear(l.actors)
	l.actors = append(append(l.actors[:0], running), behind...)
}
