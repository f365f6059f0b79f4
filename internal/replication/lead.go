package replication

import (
	"github.com/keelhaul/keelhaul/internal/base/zztrace"
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// ErrLeadOver means that this node has stopped leading the shard. A command that
// fails so may still commit under the next leader.
var ErrLeadOver = errors.New("this node no longer leads the shard")

// ErrTooLarge means that a command is over [limits.Entry], and was not put in the log.
var ErrTooLarge = errors.New("the command is too large to replicate")

// Lead is one unbroken spell of leading a shard, over a fixed range. It begins
// when everything committed before it is applied, and ends for good when the
// node steps down, hands over or splits the shard. If the node leads again, that
// is a new Lead, so nothing remembered during this one can be mistaken for current.
//
// Commands commit in the order proposed, and none commits after one that did not.
type Lead struct {
	g          *group
	ctx        context.Context
	cancel     context.CancelFunc
	leaseSpell uint64 // in which it began

	// Guarded by g.mu.
	proposals []proposal // in log order
	barriers  barriers
	changeAt  uint64 // the index of the last change of membership proposed
	swapSeen  tick   // when it found itself the outgoing voter of a swap
}

type proposal struct {
	index  uint64
	serial uint64 // see [pacer]
	at     time.Time
	done   func(any, error)
}

// reviewLead begins or ends the Lead as the facts demand.
func (g *group) reviewLead() {
	s := g.store
	may := !g.stopped && g.role == raft.StateLeader && g.applied.Term == g.hard.term && g.fit() && !g.handingOver() && g.confirmed()
	if !may {
		g.endLead()
	} else if g.lead == nil && (s.LeaseEnding == nil || !s.LeaseEnding()) {
		// Leases on the smaller side of a cut lapse moments apart, and the first to go hands its shards to the next.
		l := &Lead{g: g, leaseSpell: s.leaseSpell()}
		l.barriers.lead = l
		l.ctx, l.cancel = context.WithCancel(context.Background())
		g.lead = l
		s.leading.Add(1)
		s.metrics.leads.Inc()
		s.tasks.Go(func() { s.OnLead(l) })
	}
}

// checkLease ends the Lead if the node has lost the majority lease. The next tick would too, but
// on a starved or paused node that may come seconds late, and after any amount of other work.
// So the lease is read whenever something is begun or acknowledged.
//
// A lapse that is over ends it too. A Lead's time counts as time served, by which history and ids expire.
func (g *group) checkLease() {
	if s := g.store; g.lead != nil && (s.Leased != nil && !s.Leased() || s.leaseSpell() != g.lead.leaseSpell) {
		g.endLead()
	}
}

func (s *Store) leaseSpell() uint64 {
	if s.LeaseSpell == nil {
		return 0
	}
	return s.LeaseSpell()
}

func (g *group) endLead() {
	l := g.lead
	if l == nil {
		return
	}
	g.lead = nil
	g.store.leading.Add(-1)
	l.cancel()
	l.barriers.abandon()
	if lost := l.proposals; len(lost) > 0 {
		go func() { // not under the lock: done may take locks of its own
			for _, p := range lost {
				p.done(nil, ErrLeadOver)
			}
		}()
	}
}

// Descriptor is the shard's latest.
func (l *Lead) Descriptor() Descriptor {
	l.g.mu.Lock()
	defer l.g.mu.Unlock()
	return l.g.desc
}

// Context is cancelled when the Lead ends.
func (l *Lead) Context() context.Context { return l.ctx }

// Done is closed when the Lead ends.
func (l *Lead) Done() <-chan struct{} { return l.ctx.Done() }

// Over reports whether the Lead has ended. A replica's rows are removed or
// replaced only after that, so what was read from the disk before Over returned
// false was the shard's committed state.
func (l *Lead) Over() bool { return l.ctx.Err() != nil }

// do runs f under the group's lock, unless the Lead is over.
func (l *Lead) do(f func()) (ran bool) {
	l.g.do(func() {
		l.g.checkLease()
		if ran = l.g.lead == l; ran {
			f()
		}
	})
	return ran
}

// Propose appends a command to the log. Once it is committed and applied here,
// done gets the machine's result; otherwise it gets [ErrLeadOver] or [ErrTooLarge].
// It is called on another goroutine, and must not block.
func (l *Lead) Propose(command []byte, done func(result any, err error)) {
	l.propose(&pb.Command{Kind: &pb.Command_Machine{Machine: command}, Summed: true}, done)
}

func (l *Lead) propose(c *pb.Command, done func(any, error)) {
	data := codec.Encode(c)
	if len(data) > limits.Entry {
		// In the log it might never reach a follower, and nothing after it could commit.
		// The Lead must end, since no command may commit after one that did not. The
		// next begins within a tick.
		l.g.log.Error("refused a command that is too large to replicate; this is a bug, please report it", "bytes", len(data), "limit", limits.Entry)
		l.do(l.g.endLead)
		go done(nil, ErrTooLarge)
		return
	}
	ran := l.do(func() {
		g := l.g
		zztrace.Mark('P', uint64(g.shard), g.entries.last+1, 0)
		l.proposals = append(l.proposals, proposal{index: g.entries.last + 1, at: time.Now(), done: done})
		if g.raft.Propose(data) != nil {
			g.endLead()
			return
		}
		g.store.metrics.entries.Inc()
		g.proposing = true
		g.advance()
		g.proposing = false
		l.proposals[len(l.proposals)-1].serial = g.store.scheduler.proposed(len(data))
		g.store.throttle.proposed.Add(int64(len(data)))
	})
	if !ran {
		go done(nil, ErrLeadOver)
	}
}

// Commit proposes a command and waits for its result.
func (l *Lead) Commit(ctx context.Context, command []byte) (any, error) {
	return l.commit(ctx, &pb.Command{Kind: &pb.Command_Machine{Machine: command}, Summed: true})
}

func (l *Lead) commit(ctx context.Context, c *pb.Command) (any, error) {
	type outcome struct {
		result any
		err    error
	}
	done := make(chan outcome, 1)
	l.propose(c, func(result any, err error) { done <- outcome{result, err} })
	select {
	case o := <-done:
		return o.result, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// claim returns the callback of the proposal at index, if any. A leader never
// overwrites its own log, so during a Lead an index is enough to know it by.
func (l *Lead) claim(index uint64) (done func(any, error)) {
	if len(l.proposals) > 0 && l.proposals[0].index == index {
		l.g.store.scheduler.applied(l.proposals[0].serial, time.Since(l.proposals[0].at))
		done = l.proposals[0].done
		l.proposals[0].done = nil
		l.proposals = l.proposals[1:]
	}
	return done
}
