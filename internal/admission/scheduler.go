package admission

import "time"

const (
	// roundTarget is how long the processors should take over one round's work. It is the
	// delay that overload adds to each step of a commit, a heartbeat or a light caller's request.
	roundTarget = 3 * time.Millisecond
	// A round lets out at least minQuantum small sends, which is what a node still does when its
	// rounds are long for reasons of others' making. The most is about twice what a core gets
	// through in roundTarget, or a spell of cheap work would open the door to a flood.
	minQuantum, maxQuantumPerCore = 16, 128

	// smallCost is the most that a small task costs. Idle flows may start that much in a round, beyond its quantum.
	smallCost = 4

	// MaxWait is how long a client's task may wait.
	MaxWait = 500 * time.Millisecond

	// longRound is the most that one round counts for in [scheduler.ran]. A longer one is a pause of the process.
	longRound = 25 * time.Millisecond
	// floodLasts is for how long a flow counts as flooded, once one of its requests has waited half of MaxWait.
	floodLasts = time.Second

	// promisedWeight is how many times the clients' share promised work gets, when both wait.
	promisedWeight = 3

	// While compaction is behind by n flushes, each core may do debtRate/n² small sends a second,
	// but never fewer than minDebtRate.
	debtRate, minDebtRate = 64_000, 1_250
)

// scheduler is the queue's policy. Time is handed in, and tasks are handed out.
type scheduler struct {
	cores int
	ran   time.Duration // a clock that stands still while the node has no processor

	quantum float64 // what a round may let out
	credit  float64 // what this one still may; its last task can overdraw it
	spare   int     // what idle flows may still start at once in this round
	limited bool    // something has had to wait in this round

	foreground [Background]fairQueue
	lead       int // of promised work over clients' work, in weighted cost
	background fifo
	waiting    [classes]int
	emptyAt    [classes]time.Duration // when each last had nothing waiting, by ran
}

func newScheduler(cores int) scheduler {
	return scheduler{cores: cores, quantum: 4 * minQuantum, credit: 4 * minQuantum}
}

func (s *scheduler) foregroundWaits() bool { return s.waiting[Client]+s.waiting[Promised] > 0 }

// pass reports whether a task may start without waiting, and if so charges for it. Beside a
// backlog, the first task of an idle flow may: it would be next anyway, a round later.
func (s *scheduler) pass(t *Task) bool {
	switch {
	case t.Class == Background:
		return false
	case s.credit > 0 && !s.foregroundWaits():
		s.credit -= float64(t.Cost)
		return true
	case t.Cost <= s.spare && s.foreground[t.Class].charge(t):
		s.spare -= t.Cost
		return true
	}
	return false
}

// hopeless reports whether a request is to be refused on arrival, because it would probably wait
// for more than half of [MaxWait].
//
// A quick refusal frees the caller's connection, or its place in a window, for its next request.
// So it is only for large requests at their gateway. A flood of small ones is better held:
// refusing them at once cost a third of the rate (journal/113).
//
// A forecast alone takes every pause and every burst for a flood. So it is believed only of a
// flow that has just had a request wait that long, while the node was running (journal/501).
func (s *scheduler) hopeless(t *Task) bool {
	if !t.Unparsed || t.Cost <= smallCost {
		return false
	}
	f := s.foreground[t.Class].flows[t.Flow]
	return f != nil && s.ran < f.floodedUntil && f.unparsed.expectedWait(s.ran) > MaxWait/2
}

// noteFloods looks at how long each flow's oldest request has waited.
func (s *scheduler) noteFloods() {
	for _, f := range s.foreground[Client].waiting {
		if f.unparsed.longestWait(s.ran) > MaxWait/2 {
			f.floodedUntil = s.ran + floodLasts
		}
	}
}

// add has a task wait.
func (s *scheduler) add(t *Task, now time.Time) {
	if s.waiting[t.Class] == 0 {
		s.emptyAt[t.Class] = s.ran
	}
	t.queued, t.queuedRan, t.emptyAt = now, s.ran, s.emptyAt[t.Class]
	if s.waiting[t.Class]++; t.Class == Background {
		s.background.push(t)
		return
	}
	s.foreground[t.Class].push(t)
	s.limited = s.limited || s.credit <= 0
}

// backlog is how much of a task's wait its sender is told of, when [scheduler.ran] has come to ran.
//
// Senders narrow their windows for as long as they hear of long waits. But a node that keeps losing its processors makes
// every request late, however few there are. The windows would close, and the node be idle whenever it did run.
// So a wait counts only as far as the node has since worked without emptying its queue: a standing queue, as in CoDel.
func (t *Task) backlog(waited, ran time.Duration) time.Duration { return min(waited, ran-t.emptyAt) }

// bytes is what a flow has waiting.
func (s *scheduler) bytes(f Flow) int {
	if f.Class == Background {
		return 0
	}
	return s.foreground[f.Class].bytes(f)
}

// needsRound reports whether it is time to find out if the processors have caught up. A
// lightly loaded node seldom does.
func (s *scheduler) needsRound() bool {
	return s.waiting != [classes]int{} || s.credit <= s.quantum/2
}

// round is what the driver has measured.
type round struct {
	now     time.Time
	busy    time.Duration // from the last release until nothing was left to run
	elapsed time.Duration // since the last round ended
	debt    int           // flushes by which compaction is behind
}

// endRound gives the next round its credit, and returns the tasks that have waited too long.
func (s *scheduler) endRound(r round) (refused []*Task) {
	if r.debt == 0 && (s.limited || r.busy > roundTarget) {
		// A quarter of the way to what would have met the target, so that one pause changes little.
		ratio := min(max(float64(roundTarget)/float64(max(r.busy, 1)), 0.5), 2)
		s.quantum = min(max(s.quantum*(3+ratio)/4, minQuantum), float64(maxQuantumPerCore*s.cores))
	}
	if r.debt > 0 {
		// Idle processors are then no reason to go faster: the disk may be what is short.
		rate := float64(s.cores * max(debtRate/(r.debt*r.debt), minDebtRate))
		s.credit = min(s.credit+rate*r.elapsed.Seconds(), s.quantum)
	} else {
		s.credit = s.quantum
	}
	s.limited, s.spare = false, smallCost
	s.ran += min(r.elapsed, longRound)
	s.noteFloods()

	for class := range Background {
		s.foreground[class].expire(
			func(t *Task) bool {
				return t.expired(r.now) || class == Client && r.now.Sub(t.queued) >= MaxWait
			},
			func(t *Task) { s.waiting[class], refused = s.waiting[class]-1, append(refused, t) })
	}
	return refused
}

func (t *Task) expired(now time.Time) bool { return !t.Deadline.IsZero() && !now.Before(t.Deadline) }

// next takes the next task that this round has credit for, or nil. One that has expired
// costs nothing, and is to be refused.
func (s *scheduler) next(now time.Time) *Task {
	if !s.foregroundWaits() {
		return nil
	} else if s.credit <= 0 {
		s.limited = true
		return nil
	}
	class, contested := Promised, s.waiting[Client] > 0 && s.waiting[Promised] > 0
	if s.waiting[Promised] == 0 || contested && s.lead > 0 {
		class = Client
	}
	t := s.foreground[class].pop(func(t *Task) bool { return t.expired(now) })
	if s.waiting[class]--; t.expired(now) {
		return t
	}
	switch s.credit -= float64(t.Cost); {
	case !contested:
		s.lead = 0
	case class == Promised:
		s.lead += t.Cost
	default:
		s.lead -= promisedWeight * t.Cost
	}
	return t
}
