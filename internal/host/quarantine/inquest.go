package quarantine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A call was running at a death, and has now overrun in the sandbox. It may be deadly, and on starved processors
// too slow to show it. Or it is sound, and waits for work that only a node starts. Only time tells them apart,
// and its actor cannot wait that long. So the call fails, and is made once more in a child of its own, where
// nobody waits for it and its output is dropped. That is an inquest.

const (
	// inquestTime is how long such a call is given to crash.
	inquestTime = hangsCount
	// maxQueued calls of some code may wait for their inquests, each with a copy of its actor.
	maxQueued = 8
	// No more are taken while all that wait hold maxQueuedBytes, which the node's budgets do not count.
	maxQueuedBytes = 16 << 20
)

// inquests is what a process has inquired into. [Quarantine.mu] guards it.
type inquests struct {
	// settled has the time of the latest death for which a call has had its inquest. With no call,
	// it says that one of the code's has used up its time, as all the others would.
	settled map[callID]int64
	queued  map[uint64]int // by code
	bytes   int            // that those hold
}

// overranInSandbox draws the consequences of a call's overrun there. Its rows must still be readable.
func (q *Quarantine) overranInSandbox(c *Call) {
	id, now := c.id(), q.env.Now()
	q.mu.Lock()
	deaths := q.suspects.calls[id.call]
	if count, _ := recent(deaths, now); count == 0 || q.suspects.shown(id.code, now) {
		q.mu.Unlock()
		return
	}
	remand, proof := q.suspects.weighOverrun(id, now)
	// A provider has no inquest, since the service would see it.
	inquire := !proof && q.inquests.admit(id, deaths[0].TimeMs, now)
	q.mu.Unlock()

	if proof {
		q.prove(id)
	} else if remand {
		q.tell(&pb.Death{Id: remandID(id.code), TimeMs: now.Add(-remandAge).UnixMilli(), Proven: true, Codes: []uint64{id.code}, Calls: []uint64{0}})
	}
	if inquire {
		ctx, end := context.WithCancelCause(q.life)
		call, size := sandbox.Detach(&c.Call, func() { end(nil) })
		if q.findRoom(id, size) {
			go q.inquire(ctx, end, id, call, size, deaths[0].TimeMs)
		} else {
			end(nil)
		}
	}
}

func (i *inquests) admit(id callID, diedMs int64, now time.Time) bool {
	maps.DeleteFunc(i.settled, func(_ callID, ms int64) bool { return now.Sub(time.UnixMilli(ms)).Abs() >= recently })
	if diedMs <= max(i.settled[id], i.settled[callID{code: id.code}]) || i.queued[id.code] == maxQueued || i.bytes >= maxQueuedBytes {
		return false
	}
	i.settled[id] = diedMs
	i.queued[id.code]++
	return true
}

// findRoom counts the copy of a call that has been admitted, or leaves its inquest to a later try.
func (q *Quarantine) findRoom(id callID, size int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := &q.inquests
	if i.bytes >= maxQueuedBytes {
		delete(i.settled, id)
		i.queued[id.code]--
		return false
	}
	i.bytes += size
	return true
}

// inquire holds one inquest at a time, since its child may use all the memory that it is allowed.
func (q *Quarantine) inquire(ctx context.Context, end context.CancelCauseFunc, id callID, call *sandbox.Call, size int, diedMs int64) {
	defer end(nil)
	q.inquiring <- struct{}{}
	defer func() { <-q.inquiring }()
	all := callID{code: id.code}
	q.mu.Lock()
	q.inquests.queued[id.code]--
	q.inquests.bytes -= size
	moot := diedMs <= q.inquests.settled[all] || q.suspects.shown(id.code, q.env.Now())
	q.mu.Unlock()
	if moot || ctx.Err() != nil {
		return
	}

	pool := sandbox.NewPool(q.launch)
	defer pool.Close()
	began := time.Now()
	pool.Crashed = func(_ []sandbox.Code, how *sandbox.Failure) {
		if !how.Killed { // the call was alone there, so only a kill needs the pool's repeats
			end(how)
		}
	}
	err := pool.Run(ctx, call, inquestTime)
	switch err = cmp.Or(context.Cause(ctx), err); {
	case sandbox.Is(err, sandbox.Crashed):
		// The program's set-up may end any child in time. Kills have had an idle one beside them already.
		if how, _ := errors.AsType[*sandbox.Failure](err); !how.Killed && !pool.Lasts(q.life, min(time.Since(began), inquestTime)) {
			return
		}
		q.env.Log.Error("a call that had overrun went on to crash a sandbox, and its code stays out of the node", "code", call.Code.String())
		q.prove(id)
	case sandbox.Is(err, sandbox.Overran):
		q.mu.Lock()
		defer q.mu.Unlock()
		q.inquests.settled[all] = diedMs
	}
}

// A remand keeps code out of the node for as long as an inquest may take. It is recorded as a proof that is
// dated back, and so has only that long left to run. Every release keeps to it, and the history needs no new format.
const remandAge = recently - inquestTime

// remandID is that of neither of the code's proofs.
func remandID(code uint64) uint64 { return code + 1 }

// weighOverrun says what follows at once if a call overruns that has been running at two recent deaths. The first
// time, its code is remanded. If it comes back and the same happens again, that is taken for proof, or what is
// deadly only in a node would kill for ever.
func (s *suspects) weighOverrun(id callID, now time.Time) (remand, proof bool) {
	var last int64 // when it was remanded, if that is recent
	all := 0
	for _, d := range s.codes[id.code] {
		if !d.Proven && age(d, now) < 2*recently {
			all++
		} else if d.Proven && d.Id == remandID(id.code) && age(d, now.Add(-remandAge)) < recently {
			last = d.TimeMs + remandAge.Milliseconds()
		}
	}
	count := 0
	for _, d := range s.calls[id.call] {
		if age(d, now) < recently && d.TimeMs > last {
			count++
		}
	}
	switch {
	case count < 2:
		return false, false
	case s.crowded(now):
		return false, true
	}
	// If the remand's clock was behind, the deaths that led to it seem to follow it.
	return last == 0, last != 0 && all >= 4
}

// crowded reports whether the history might soon drop a remand, so that each time would seem the first.
func (s *suspects) crowded(now time.Time) bool {
	count, size := 0, 0
	for _, d := range s.history.Deaths {
		if age(d, now) < recently {
			count, size = count+1, size+d.SizeVT()
		}
	}
	return count > maxDeaths/2 || size > historyBytes/3
}

// shown is [suspects.proven], leaving out a remand.
func (s *suspects) shown(code uint64, now time.Time) bool {
	return slices.ContainsFunc(s.codes[code], func(d *pb.Death) bool {
		return d.Proven && d.Id != remandID(code) && age(d, now) < recently
	})
}

func (s *suspects) remanded(code uint64, now time.Time) bool {
	return slices.ContainsFunc(s.codes[code], func(d *pb.Death) bool {
		return d.Proven && d.Id == remandID(code) && age(d, now) < recently
	})
}

func age(d *pb.Death, now time.Time) time.Duration { return now.Sub(time.UnixMilli(d.TimeMs)).Abs() }
