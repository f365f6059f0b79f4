package journal

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// ErrEnded means that a session is over. Its unanswered appends may or may not
// have committed: to find out, fence again and read.
var ErrEnded = errors.New("the journal session has ended")

// Log is a shard's replicated log. [*replication.Lead] is one.
type Log interface {
	Descriptor() replication.Descriptor
	Context() context.Context
	Commit(ctx context.Context, command []byte) (any, error)
	// Propose may use the command's bytes only until it calls done.
	Propose(command []byte, done func(any, error))
	Barrier(context.Context) error
	AfterBarrier(deadline time.Time, done func(error))
}

// Config is what a [Session] needs.
type Config struct {
	Log       Log
	DB        disk.Reader // where the log is applied
	Node      string      // this node's name, for history
	Retention time.Duration
	Keeping   map[string]app.Keeping // by type
	Queue     *admission.Queue       // paces erasures
	// Spend, unless nil, reports whether the shard's disks have room for so many bytes of background work just now.
	Spend func(bytes int) bool
	// Fail is told when the disk cannot be read.
	Fail func(error)
	// Reads, unless nil, has a place for each read that may be under way on the node. A row
	// is in memory before its size is known, so this is all that bounds those.
	Reads chan struct{}
	// Feeds are the types whose turns the shard is to feed from now on, beside those that it has recorded.
	Feeds []string
	// Indexes are all that the host's turns keep up. The fence voids any other.
	Indexes []app.Index
	// Program tells the host's build from others, whose indexes it checks against its own functions.
	Program uint64
	// Checker does that. It may be nil if there are no indexes, or Program never changes.
	Checker *IndexChecker
	// FeedBudget is the bytes that the [feedTail] may take just now; none if nil.
	FeedBudget func() int64
	// ClusterVersion is the newest that every member is known to speak; [Version] if nil.
	ClusterVersion func() uint32
	// TokenFloor is for [leastToken]. It may be nil.
	TokenFloor func() ident.Token
	// KeysByScope has the keys of calls made from scopes, and not from causes. It must never change in a lineage.
	KeysByScope bool
	// Lineage goes into the keys of named calls.
	Lineage ident.Cluster
	// CallHold says whether the shard's calls may leave just now. If it is nil, they always may.
	CallHold func() CallHold
}

// Session is one host's hold on a shard, from its fence to the first doubt.
// Any append that is not plainly accepted ends it, with all that it cached.
type Session struct {
	Config
	desc        replication.Descriptor
	token       ident.Token
	born        time.Time
	bornAge     time.Duration
	proposedAge atomic.Int64 // with the last entry
	restored    *pb.Restored // nil unless the cluster began as a backup
	inherited   []kind       // the partitions of inheritedRing in which the shard has rows
	ctx         context.Context
	end         context.CancelCauseFunc

	activations atomic.Uint64
	backlog     atomic.Int64
	applied     atomic.Uint64        // the serial of the last entry that was accepted
	eras        atomic.Pointer[eras] // of the last entry proposed
	answers     answers
	meta        atomic.Pointer[pb.Meta] // after the last entry that was settled
	erased      chan struct{}           // wakes Maintain
	schemas     schemas
	sweeps      sync.Map // of *sweepProgress, by sweepID
	indexWork   indexWork
	tail        feedTail
	packed      packedActors
	positions   singleflight.Group // see [Session.Reached]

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
}

func (b *batch) weight() int { return max(b.turns, 1) }

// Fence takes a shard over. Once it returns, no earlier host can append, and the
// disk holds all that they did.
func Fence(ctx context.Context, c Config) (*Session, error) {
	desc := c.Log.Descriptor()
	fence := &pb.Entry{Fence: &pb.Fence{AtLeast: leastToken(desc.Epoch, c.TokenFloor), KeepsIds: true, Sweeps: true, Epoch: &desc.Epoch, Feeds: c.Feeds}}
	fence.MarksErasures = c.ClusterVersion == nil || c.ClusterVersion() >= markedErasuresVersion
	result, err := c.Log.Commit(ctx, codec.Encode(fence))
	if err != nil {
		return nil, err
	}
	meta := result.(*Verdict).Meta
	s := &Session{
		Config: c, desc: desc, token: ident.Token(meta.Token),
		born: time.Now(), bornAge: time.Duration(meta.AgeMs) * time.Millisecond,
		restored: meta.Restored, backupEpoch: meta.BackupEpoch,
		erased: make(chan struct{}, 1),
	}
	s.meta.Store(meta)
	s.eras.Store(&eras{meta.OldestEra, meta.Era})
	s.ctx, s.end = context.WithCancelCause(c.Log.Context())
	if s.inherited, err = s.inheritedKinds(); err != nil {
		return nil, s.checked(err)
	}
	if err := s.declareIndexes(ctx); err != nil {
		return nil, err
	}
	return s, nil
}

// Token is the fence's.
func (s *Session) Token() ident.Token { return s.token }

// Range is the slices whose actors the session holds.
func (s *Session) Range() ident.Range { return s.desc.Range }

// Shard is the shard that the session writes to.
func (s *Session) Shard() ident.Shard { return s.desc.Shard }

// Context ends with the session, and its cause says why.
func (s *Session) Context() context.Context { return s.ctx }

// Close ends the session.
func (s *Session) Close() { s.end(ErrEnded) }

// CommitDelay is how long the oldest unsaved change has waited, if more than an entry's
// worth are waiting. It shows that turns come faster than the replicas save them. With
// fewer, a wait says only that a replica is far or gone, and fewer turns would not shorten it.
func (s *Session) CommitDelay() time.Duration {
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
func (s *Session) BackupEpoch() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backupEpoch
}

// SeeBackupEpoch puts all later entries in that epoch at least.
func (s *Session) SeeBackupEpoch(epoch uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backupEpoch = max(s.backupEpoch, epoch)
}

// bounded runs a read of rows that may be large. It must wait for nothing but the disk.
func (s *Session) bounded(read func() error) error {
	if s.Reads != nil {
		s.Reads <- struct{}{}
		defer func() { <-s.Reads }()
	}
	return read()
}

// get is a bounded read of one row.
func (s *Session) get(key []byte, m codec.Message) (found bool, err error) {
	err = s.bounded(func() (err error) {
		found, err = get(s.DB, key, m)
		return err
	})
	return found, err
}

// walk is a bounded read of a span.
func (s *Session) walk(rows replication.Span, f func(*disk.Iterator) error) error {
	return s.bounded(func() error { return walk(s.DB, rows, f) })
}

// checked passes judgement on a read of the disk. A replica's rows may be
// replaced once its Lead is over, so only what was read before that counts.
func (s *Session) checked(err error) error {
	if err != nil {
		s.end(err)
		s.Fail(err)
	}
	if s.Log.Context().Err() != nil || s.ctx.Err() != nil {
		return ErrEnded
	}
	return nil
}

// openBatch returns the entry that has room. It needs the lock.
func (s *Session) openBatch() *batch {
	if n := len(s.waiting); n == 0 || s.waiting[n-1].bytes >= limits.EntryFull {
		s.waiting, s.opened = append(s.waiting, new(batch)), append(s.opened, time.Now())
	}
	return s.waiting[len(s.waiting)-1]
}

// enqueue lets add put something in the next entry, and say how large that is.
func (s *Session) enqueue(add func(*batch) (size int)) {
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
func (s *Session) commit(ctx context.Context, change func(*pb.Entry)) *pb.Meta {
	done := make(chan *pb.Meta, 1)
	s.enqueue(func(b *batch) (size int) {
		change(&b.entry)
		b.awaited = append(b.awaited, done)
		return 0
	})
	return s.await(ctx, done)
}

func (s *Session) await(ctx context.Context, done <-chan *pb.Meta) *pb.Meta {
	select {
	case meta := <-done:
		return meta
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
	return nil
}

// propose runs under the lock, which is what keeps entries in order.
func (s *Session) propose() {
	for len(s.waiting) > 0 && s.mayPropose() {
		s.proposeFirst()
	}
}

func (s *Session) proposeFirst() {
	b := s.waiting[0]
	s.waiting[0], s.waiting = nil, s.waiting[1:]
	s.inFlight += b.weight()
	age := s.age()
	s.proposedAge.Store(int64(age))
	e := &b.entry
	eras := s.proposedEras().advance(s.eraAt(age-s.Retention-s.slack()), s.eraAt(age))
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
	s.Log.Propose(b.command.Bytes(), func(result any, err error) { s.settle(b, result, err) })
	b.command.DropLarge()
}

// settle answers all who wait for an entry.
func (s *Session) settle(b *batch, result any, err error) {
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
		s.tail.settle(b, v, s.FeedBudget)
		s.noteSchemasSaved(&b.entry)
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
