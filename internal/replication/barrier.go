package replication

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A read is linearizable if, after it began, a majority has confirmed that this replica still
// leads: Raft's ReadIndex. No clock has a part in that.
//
// Raft asks every follower, with a heartbeat, though one of two would do. On a lightly loaded
// node those packets and wake-ups are most of what a read costs. So a barrier asks only the
// followers that made the majority for the barrier before, and the rest only if that takes long.
// To Raft that is a network that loses some heartbeats, so it cannot make a read wrong.

const (
	// A barrier asks the other followers too once it has taken hedgeFactor times as long as usual,
	// and at least minHedge. A fixed time would be too long for some networks, and on others
	// would add packets just when they are slow for having too many.
	hedgeFactor, minHedge = 4, 2 * time.Millisecond
	// raceEvery is how often a barrier asks all followers at once, to find the quickest anew.
	raceEvery = 2 * beat
)

// barrier is one ReadIndex, shared by all the readers who came before it was sent.
type barrier struct {
	id      uint64
	index   uint64
	began   time.Time
	sent    tick // when Raft was last asked
	readers []reader

	spared   []uint64 // followers that have not been asked
	unsent   []uint64 // those of them whose heartbeat Raft has yet to hand out
	answered []uint64 // followers that were asked, and have answered
}

type reader struct {
	deadline time.Time // zero: none
	done     func(error)
}

// end tells every reader.
func (b *barrier) end(err error) {
	for _, r := range b.readers {
		r.done(err)
	}
}

// barriers are those of one Lead. The group's lock guards them.
type barriers struct {
	lead      *Lead
	next      *barrier   // for readers who came after asked was sent
	asked     *barrier   // waits for a majority
	confirmed []*barrier // wait for the applier

	quickest []uint64      // the followers that confirmed the last
	racedAt  tick          // when all were last asked
	usual    time.Duration // a moving average of the time to confirm
	hedge    *time.Timer
}

// AfterBarrier calls done once this node's disk holds every command that was committed, by any
// leader, before the call. Otherwise done gets [ErrLeadOver] or, up to a tick after a deadline
// that is not zero, [context.DeadlineExceeded].
//
// done may run under the group's lock. It must do no more than wake whoever is to read.
func (l *Lead) AfterBarrier(deadline time.Time, done func(error)) {
	if !l.do(func() { l.barriers.join(reader{deadline, done}) }) {
		done(ErrLeadOver)
	}
}

// Barrier is [Lead.AfterBarrier] for a caller that waits.
func (l *Lead) Barrier(ctx context.Context) error {
	passed := make(chan error, 1)
	deadline, _ := ctx.Deadline()
	l.AfterBarrier(deadline, func(err error) { passed <- err })
	select {
	case err := <-passed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (bs *barriers) join(r reader) {
	if bs.next == nil {
		bs.next = &barrier{id: bs.lead.g.store.barriers.Add(1)}
	}
	bs.next.readers = append(bs.next.readers, r)
	bs.ask()
}

// ask sends the next barrier, unless one is already out.
func (bs *barriers) ask() {
	if bs.asked != nil || bs.next == nil {
		return
	}
	g, b := bs.lead.g, bs.next
	bs.asked, bs.next, b.began = b, nil, time.Now()
	if len(bs.quickest) == 0 || g.store.now()-bs.racedAt >= raceEvery {
		bs.askAll()
		return
	}
	for _, r := range g.desc.Replicas {
		if r.ID != g.id && !slices.Contains(bs.quickest, r.ID) {
			b.spared = append(b.spared, r.ID)
		}
	}
	b.unsent = slices.Clone(b.spared)
	bs.readIndex()
	if wait := max(hedgeFactor*bs.usual, minHedge); bs.hedge == nil {
		bs.hedge = time.AfterFunc(wait, func() { bs.lead.do(bs.askSpared) })
	} else {
		bs.hedge.Reset(wait)
	}
}

func (bs *barriers) askSpared() {
	if bs.asked != nil && len(bs.asked.spared) > 0 {
		bs.askAll()
	}
}

// askAgain repeats a barrier that has been out for a whole tick. Raft does not promise
// to answer a ReadIndex, nor say when it will not, and every later reader waits behind
// this one. It never answers, for instance, if the last other voter is removed meanwhile.
func (bs *barriers) askAgain(now tick) {
	if bs.asked != nil && now-bs.asked.sent > 1 {
		bs.askAll()
	}
}

// askAll may repeat the barrier that is out. An answer to any of its requests will do, since
// all were made after its last reader came.
func (bs *barriers) askAll() {
	bs.asked.spared, bs.asked.unsent, bs.racedAt = nil, nil, bs.lead.g.store.now()
	bs.readIndex()
}

func (bs *barriers) readIndex() {
	g := bs.lead.g
	bs.asked.sent = g.store.now()
	g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, bs.asked.id))
}

// spares reports whether a message is a barrier's heartbeat that is not to be sent. That is one
// for each barrier at most, so a follower gets the regular ones however many reads there are.
func (bs *barriers) spares(m *raftpb.Message) bool {
	b := bs.asked
	if b == nil || m.GetType() != raftpb.MsgHeartbeat || len(m.Context) == 0 {
		return false
	}
	i := slices.Index(b.unsent, m.GetTo())
	if i >= 0 {
		b.unsent = slices.Delete(b.unsent, i, i+1)
	}
	return i >= 0
}

// heard notes a follower's answer to a barrier's heartbeat. That of one who was spared is late
// for an earlier barrier.
func (bs *barriers) heard(from uint64) {
	if b := bs.asked; b != nil && !slices.Contains(b.spared, from) && !slices.Contains(b.answered, from) {
		b.answered = append(b.answered, from)
	}
}

// confirm takes Raft's word that a majority has answered.
func (bs *barriers) confirm(states []raft.ReadState) {
	g := bs.lead.g
	for _, rs := range states {
		if b := bs.asked; b != nil && binary.BigEndian.Uint64(rs.RequestCtx) == b.id {
			if g.checkLease(); bs.lead.Over() {
				return
			}
			if bs.hedge != nil {
				bs.hedge.Stop()
			}
			b.index = rs.Index
			bs.usual += (min(time.Since(b.began), tickEvery) - bs.usual) / 8
			bs.confirmed, bs.asked, bs.quickest = append(bs.confirmed, b), nil, b.answered
			bs.pass(g.applied.Index)
			bs.ask()
		}
	}
}

// pass lets the readers go whose commands are applied.
func (bs *barriers) pass(applied uint64) {
	passed := 0
	for ; passed < len(bs.confirmed) && bs.confirmed[passed].index <= applied; passed++ {
		bs.confirmed[passed].end(nil)
	}
	bs.confirmed = slices.Delete(bs.confirmed, 0, passed)
}

// expire ends the readers whose time is up, so that a shard that is stuck holds none for long.
func (bs *barriers) expire(now time.Time) {
	bs.each(func(b *barrier) {
		b.readers = slices.DeleteFunc(b.readers, func(r reader) bool {
			late := !r.deadline.IsZero() && !now.Before(r.deadline)
			if late {
				r.done(context.DeadlineExceeded)
			}
			return late
		})
	})
}

// abandon ends all readers, as the Lead ends.
func (bs *barriers) abandon() {
	bs.each(func(b *barrier) { b.end(ErrLeadOver) })
	bs.next, bs.asked, bs.confirmed = nil, nil, nil
	if bs.hedge != nil {
		bs.hedge.Stop()
	}
}

func (bs *barriers) each(f func(*barrier)) {
	for _, b := range bs.confirmed {
		f(b)
	}
	for _, b := range [...]*barrier{bs.asked, bs.next} {
		if b != nil {
			f(b)
		}
	}
}
