package journal

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Appender gathers a session's changes into entries, proposes those in order, and answers all who wait for them.
type Appender struct {
	*tenure
	observers   []observer
	proposedAge atomic.Int64 // with the last entry
	backlog     atomic.Int64
	applied     atomic.Uint64 // the serial of the last entry that was accepted
	answers     answers

	mu          sync.Mutex
	backupEpoch uint64
	serial      uint64      // of the last entry proposed
	waiting     []*batch    // not yet proposed
	opened      []time.Time // when each batch that is not settled was begun
	inFlight    int
	headless    uint64 // that of Meta, after the entries proposed
	tempo       tempo
	awaitsRound bool
}

// An observer sees each entry that the shard has accepted, before anybody who waits for it does.
type observer interface{ accepted(*batch, *Verdict) }

// batch is an entry and those who wait for it.
type batch struct {
	// command has the turns, and once it is proposed the rest. The log takes a copy.
	command    codec.Buffer
	entry      pb.Entry // but for the turns
	turns, fed int
	headless   bool // it counts towards Meta.Headless
	bytes      int

	parts   []part
	awaited []chan<- *pb.Meta
	verdict *Verdict

	proposed, applied time.Time
}

func (b *batch) weight() int { return max(b.turns, 1) }

// CommitDelay is how long the oldest unsaved change has waited, if more than an entry's
// worth are waiting. It shows that turns come faster than the replicas save them. With
// fewer, a wait says only that a replica is far or gone, and fewer turns would not shorten it.
func (s *Appender) CommitDelay() time.Duration {
	if s.backlog.Load() <= limits.EntryFull {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.opened) == 0 {
		return 0
	}
	return time.Since(s.opened[0])
}

// BackupEpoch is the latest that the shard has seen. It travels with mail and
// its acknowledgements, so that no shard's part of a backup can show the effect
// of a message whose cause another's lacks.
func (s *Appender) BackupEpoch() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backupEpoch
}

// SeeBackupEpoch puts all later entries in that epoch at least.
func (s *Appender) SeeBackupEpoch(epoch uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backupEpoch = max(s.backupEpoch, epoch)
}

// openBatch returns the entry that has room. It needs the lock.
func (s *Appender) openBatch() *batch {
	if n := len(s.waiting); n == 0 || s.waiting[n-1].bytes >= limits.EntryFull {
		s.waiting, s.opened = append(s.waiting, new(batch)), append(s.opened, time.Now())
	}
	return s.waiting[len(s.waiting)-1]
}

// enqueue lets add put something in the next entry, and say how large that is.
func (s *Appender) enqueue(add func(*batch) (size int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.openBatch()
	size := add(b)
	b.bytes += size
	s.backlog.Add(int64(size))
	s.gather(1)
}

// commit lets change set numbers in the next entry, and returns the shard's Meta after it.
// That is nil if the session or ctx ended first.
func (s *Appender) commit(ctx context.Context, change func(*pb.Entry)) *pb.Meta {
	done := make(chan *pb.Meta, 1)
	s.enqueue(func(b *batch) (size int) {
		change(&b.entry)
		b.awaited = append(b.awaited, done)
		return 0
	})
	return s.await(ctx, done)
}

func (s *Appender) await(ctx context.Context, done <-chan *pb.Meta) *pb.Meta {
	select {
	case meta := <-done:
		return meta
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
	return nil
}

// propose runs under the lock, which is what keeps entries in order.
func (s *Appender) propose() {
	for len(s.waiting) > 0 && s.mayPropose() {
		s.proposeFirst()
	}
}

func (s *Appender) proposeFirst() {
	b := s.waiting[0]
	s.waiting[0], s.waiting = nil, s.waiting[1:]
	s.inFlight += b.weight()
	age := s.age()
	s.proposedAge.Store(int64(age))
	e := &b.entry
	s.stampSpells(e, age)
	eras := s.proposedEras().advance(s.oldestEraAt(age), s.eraAt(age))
	s.eras.Store(&eras)
	s.serial++
	e.Token, e.AgeMs, e.BackupEpoch = uint64(s.token), uint64(age.Milliseconds()), s.backupEpoch
	e.Serial, e.OldestEra, e.Era = s.serial, eras.oldest, eras.current
	s.stampWaivers(e)
	e.MarksErasures = s.meta.Load().ErasuresMarkedFrom == 0 && s.mayWrite(markedErasuresVersion)
	if e.Headless = s.headless; b.headless {
		s.headless++
	}
	b.command.Encode(e)
	b.proposed = time.Now()
	s.Log.Propose(b.command.Bytes(), func(result any, err error) { s.settle(b, result, err) })
	b.command.DropLarge()
}

// settle answers all who wait for an entry.
func (s *Appender) settle(b *batch, result any, err error) {
	b.applied = time.Now()
	v, _ := result.(*Verdict)
	if err != nil {
		v = &Verdict{Rejected: ErrEnded}
	}
	if v.Rejected != nil {
		s.end(v.Rejected)
		v.Meta = nil
	} else {
		s.meta.Store(v.Meta)
		s.applied.Store(b.entry.Serial)
		for _, o := range s.observers {
			o.accepted(b, v)
		}
	}
	for _, rejection := range v.Turns {
		s.end(rejection)
	}

	s.mu.Lock()
	s.inFlight, s.opened = s.inFlight-b.weight(), s.opened[1:]
	b.command.Release() // under the lock, so Propose has returned
	s.propose()
	s.mu.Unlock()

	s.backlog.Add(-int64(b.bytes))
	b.verdict = v
	s.answers.add(b)
}
