package quarantine

import (
	"cmp"
	"context"
	"maps"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/sandbox"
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
)

// inquests is what a process has inquired into. [Quarantine.mu] guards it.
type inquests struct {
	// settled has the time of the latest death for which a call has had its inquest. With no call,
	// it says that one of the code's has used up its time, as all the others would.
	settled map[callID]int64
	queued  map[uint64]int // by code
}

// overranInSandbox draws the consequences of a call's overrun there. Its rows must still be readable.
func (q *Quarantine) overranInSandbox(c *Call) {
	id, now := c.id(), q.env.Now()
	q.mu.Lock()
	deaths := q.suspects.calls[id.call]
	if count, _ := recent(deaths, now); count == 0 || q.suspects.proven(id.code, now) {
		q.mu.Unlock()
		return
	}
	remand, proof := q.suspects.weighOverrun(id, now)
	// A provider has no inquest, since the service would see it.
	inquire := !proof && c.Role != sandbox.Provider && q.inquests.admit(id, deaths[0].TimeMs, now)
	q.mu.Unlock()

	if proof {
		q.prove(id)
	} else if remand {
		// Its id is that of neither of the code's proofs.
		q.tell(&pb.Death{Id: id.code + 1, TimeMs: now.UnixMilli(), Codes: []uint64{id.code}, Calls: []uint64{0}})
	}
	if inquire {
		ctx, end := context.WithCancelCause(q.life)
		go q.inquire(ctx, end, id, c.Detach(func() { end(nil) }), deaths[0].TimeMs)
	}
}

func (i *inquests) admit(id callID, diedMs int64, now time.Time) bool {
	maps.DeleteFunc(i.settled, func(_ callID, ms int64) bool { return now.Sub(time.UnixMilli(ms)).Abs() >= recently })
	if diedMs <= max(i.settled[id], i.settled[callID{code: id.code}]) || i.queued[id.code] == maxQueued {
		return false
	}
	i.settled[id] = diedMs
	i.queued[id.code]++
	return true
}

// inquire holds one inquest at a time, since its child may use all the memory that it is allowed.
func (q *Quarantine) inquire(ctx context.Context, end context.CancelCauseFunc, id callID, call *sandbox.Call, diedMs int64) {
	defer end(nil)
	q.inquiring <- struct{}{}
	defer func() { <-q.inquiring }()
	all := callID{code: id.code}
	q.mu.Lock()
	q.inquests.queued[id.code]--
	moot := diedMs <= q.inquests.settled[all] || q.suspects.proven(id.code, q.env.Now())
	q.mu.Unlock()
	if moot || ctx.Err() != nil {
		return
	}

	pool := sandbox.NewPool(q.launch)
	defer pool.Close()
	pool.Crashed = func(_ []sandbox.Code, how *sandbox.Failure) {
		if !how.Killed { // the call was alone there, so only a kill needs the pool's repeats
			end(how)
		}
	}
	_, err := pool.Run(ctx, call, inquestTime)
	switch err = cmp.Or(context.Cause(ctx), err); {
	case sandbox.Is(err, sandbox.Crashed):
		q.env.Log.Error("a call that had overrun went on to crash a sandbox, and its code stays out of the node", "code", call.Code.String())
		q.prove(id)
	case sandbox.Is(err, sandbox.Overran):
		q.mu.Lock()
		defer q.mu.Unlock()
		q.inquests.settled[all] = diedMs
	}
}

// weighOverrun says what follows at once if a call overruns that has been running at two recent deaths. The first
// time, its code is remanded: kept out of the node for as long as an inquest may take. If it comes back and the same
// happens again, that is taken for proof, or what is deadly only in a node would kill for ever.
func (s *suspects) weighOverrun(id callID, now time.Time) (remand, proof bool) {
	last, count := s.lastRemand(id.code, now), 0
	for _, d := range s.calls[id.call] {
		if age(d, now) < recently && d.TimeMs > last.GetTimeMs() {
			count++
		}
	}
	return count >= 2 && last == nil, count >= 2 && last != nil
}

// lastRemand is the recent record of one, or nil. It is an unproven death that names no call.
func (s *suspects) lastRemand(code uint64, now time.Time) *pb.Death {
	for _, d := range s.codes[code] {
		if !d.Proven && d.Calls[0] == 0 && age(d, now) < recently {
			return d
		}
	}
	return nil
}

func (s *suspects) remanded(code uint64, now time.Time) bool {
	last := s.lastRemand(code, now)
	return last != nil && age(last, now) < inquestTime
}

func age(d *pb.Death, now time.Time) time.Duration { return now.Sub(time.UnixMilli(d.TimeMs)).Abs() }
