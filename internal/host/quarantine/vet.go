package quarantine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// Vet returns nil if a call may run in the node, having rehearsed it if it is a suspect. timeout
// is what the call is allowed there. The error is a [*sandbox.Failure], or that of ctx.
func (q *Quarantine) Vet(ctx context.Context, c *Call, timeout time.Duration) error {
	if !c.Crashed && !c.Hung && !q.wary.Load() || q.program.InWorker(c.Code) {
		return nil
	}
	id := c.id()
	f := q.look(c, id)
	switch {
	case c.Role == sandbox.Provider:
		return q.held(c, id)
	case f.verdict == trusted:
		return nil
	case f.crash != nil:
		return f.crash // Two crashes can take longer than a client waits. Its retry gets the answer at once.
	case q.pool == nil:
		return q.unrehearsed(c, f.verdict, errors.New("the program has not set Node.Isolate"))
	}
	// Every busy handler is on probation after two kills. Its actors must not stand still while a program starts.
	if err := f.pool.Ready(ctx, startPatience[0]); err != nil {
		if err == sandbox.ErrStarting {
			q.postponeProbation(id.code)
		}
		if f.slight && f.pool.Ready(ctx, f.patience) != nil {
			return ctx.Err()
		}
	}

	rehearsal := c.Call
	rehearsal.Linger, rehearsal.Follow = f.linger, f.follow
	err := f.pool.Run(ctx, &rehearsal, 2*timeout) // a call that is eating memory is given the time to show it
	if errors.Is(err, sandbox.ErrUnavailable) {
		return q.unrehearsed(c, f.verdict, err)
	}
	q.isolated.Inc()
	switch failure, failed := err.(*sandbox.Failure); {
	case !failed && err != nil:
		return err
	case failed && failure.Kind == sandbox.Crashed:
		q.convict(c, failure)
		q.tryReader(ctx, c, timeout)
		return failure
	case failed && failure.Kind == sandbox.Overran && !(f.verdict == suspected && !f.deadlyState && q.blamesSandbox(id, failure)):
		if !failure.Starved {
			q.overranInSandbox(c)
		}
		return failure
	}
	// Whether it succeeded, refused or panicked there says nothing of what it will do here.
	return q.held(c, id)
}

// startPatience is how long a slight suspect waits for a sandbox to start, by the number of deaths that its code
// has lately been at. After more than these it waits to the end: in a burst of deadly messages each death has
// a new call, so that only their number tells them from kills.
var startPatience = [...]time.Duration{2 * time.Second, 2 * time.Second, 2 * time.Second, 8 * time.Second}

// findings is what is known against a call before it is rehearsed.
type findings struct {
	verdict     verdict
	crash       *sandbox.Failure // by which it has just ended a sandbox
	deadlyState bool             // reading a state of its type has done so
	slight      bool             // its code was busy at what may have been kills, and that is all
	patience    time.Duration    // of a slight suspect; see [startPatience]
	linger      bool             // see [sandbox.Call]
	follow      bool             // likewise
	pool        *sandbox.Pool
}

func (q *Quarantine) look(c *Call, id callID) (f findings) {
	reader, now := c.reader(), q.env.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.suspects
	s.breakers[id.code].offerTrial(id)
	if f.verdict, f.deadlyState = s.judge(id, now), s.proven(reader, now); f.deadlyState {
		f.verdict = max(f.verdict, suspected)
	}
	if c.Crashed || c.Hung {
		f.verdict = convicted
	} else if f.verdict == trusted {
		return f
	} else if last := q.crashes[c.Code]; last.id == id && time.Since(last.at) < probation {
		f.crash = last.failure
	}
	deaths, grave := s.calls[id.call], s.grave(id.code, now)
	singledOut := c.Crashed || c.Hung || deaths != nil || s.hangs.calls[id.call]
	if spate := s.spate(id.code, now); spate < len(startPatience) {
		f.slight = !singledOut && !grave && !f.deadlyState && !s.hangs.suspect(id) && s.abandoned[id.code] < isolateAbandoned
		f.patience = startPatience[spate]
	}
	f.linger = c.Crashed || s.mayStray(id, c.isRead(), now)
	f.follow = f.linger || grave
	if f.pool = cmp.Or(q.groupPool(id.code), q.pool); c.Crashed {
		f.pool = q.crashers
	}
	return f
}

// unrehearsed decides on a suspect for which there is no sandbox.
func (q *Quarantine) unrehearsed(c *Call, v verdict, why error) error {
	q.complaint.Do(func() { q.env.Log.Warn("suspect code cannot be run in a sandbox", "code", c.Code.String(), "err", why) })
	if c.Hung {
		return sandbox.Failuref(sandbox.Overran, "it is still running from an earlier try, and %v", why)
	} else if v == convicted {
		return sandbox.Failuref(sandbox.Failed, "it has crashed or hung this program too often, and is not run for now, since %v", why)
	}
	return nil
}

func (q *Quarantine) blamesSandbox(id callID, overrun *sandbox.Failure) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.suspects.blamesSandbox(id, overrun, q.env.Now())
}

// held returns nil unless a call is kept out of the node whatever its rehearsal has shown.
func (q *Quarantine) held(c *Call, id callID) error {
	q.mu.Lock()
	why := q.suspects.holds(id, q.env.Now())
	if why == nil && c.Role == sandbox.Provider {
		why = q.suspects.holdsProvider(id.code, q.env.Now())
	}
	q.mu.Unlock()
	if why == nil {
		return nil
	}
	q.crashComplaint.Do(func() { q.env.Log.Error("a call is kept out of the node", "code", c.Code.String(), "why", why.ForLog) })
	return why
}

func (q *Quarantine) newPool() *sandbox.Pool {
	pool := sandbox.NewPool(q.launch)
	pool.Crashed = func(ran []sandbox.Code, end *sandbox.Failure) {
		q.sandboxCrashed(ran, end)
		q.noteClue(ran, end)
	}
	pool.Unexplained = func(ran []sandbox.Code, age time.Duration, crowded bool) { q.strayCrash(pool, ran, age, crowded) }
	return pool
}

// sandboxCrashed gives the code that was in it a new probation, whether or not any one call can be shown to crash.
func (q *Quarantine) sandboxCrashed(ran []sandbox.Code, end *sandbox.Failure) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, code := range ran {
		q.suspects.retry(codeID(code))
		q.suspects.killed[codeID(code)] = end.Killed
	}
	q.wary.Store(q.suspects.any())
}

// noteClue records a crash before its calls are repeated, if the node may not live to see the end of that: when
// nodes have crashed outside any call.
func (q *Quarantine) noteClue(ran []sandbox.Code, end *sandbox.Failure) {
	q.mu.Lock()
	urgent := !end.Killed && !q.fickle && slices.ContainsFunc(ran, func(c sandbox.Code) bool {
		return len(q.suspects.ownerless(q.suspects.crashes[codeID(c)])) > 0
	})
	q.mu.Unlock()
	if urgent {
		q.addClue(newClue(ran, false, q.env.Now().UnixMilli()))
	}
}

// addClue keeps the first that names some code alone, since relapses are counted from that.
func (q *Quarantine) addClue(clue *pb.Death) {
	q.mu.Lock()
	first := q.suspects.alone[clue.Codes[0]]
	q.mu.Unlock()
	if first == nil || first.Id != clue.Id {
		q.tell(clue)
	}
}

// postponeProbation keeps one from passing before there is a sandbox to spend it in.
func (q *Quarantine) postponeProbation(code uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.suspects.postpone(code)
}

// strayCrash deals with a sandbox's crash that none of its calls repeats. If only one piece of code ran
// there, that is proof against it. Otherwise they are rehearsed apart from now on, so that a later crash is.
// A crowd of rehearsals that runs out of memory counts only if a node may have died in that way.
func (q *Quarantine) strayCrash(pool *sandbox.Pool, ran []sandbox.Code, age time.Duration, crowded bool) {
	q.mu.Lock()
	excused := q.fickle || crowded && q.suspects.allTraced(codeID(ran[0]))
	q.mu.Unlock()
	if excused {
		return
	}
	if q.addClue(newClue(ran, true, q.env.Now().UnixMilli())); len(ran) > 1 {
		return
	}
	code := codeID(ran[0])
	q.prove(callID{code: code})

	// The proof cannot wait, since the node may be about to follow. But it is taken back if a child
	// with no call in it ends as soon, as it does when the program's set-up gives up on a port.
	select {
	case q.comparing <- struct{}{}:
		go func() {
			defer func() { <-q.comparing }()
			if !pool.Lasts(q.life, min(age, inquestTime)) && q.life.Err() == nil {
				q.mu.Lock()
				q.fickle = true
				q.mu.Unlock()
				for _, id := range []uint64{strayID(code), settledID(code), ^settledID(code)} {
					q.tell(&pb.Death{Id: id, TimeMs: q.env.Now().UnixMilli()})
				}
			}
		}()
	default:
	}
}
