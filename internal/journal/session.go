package journal

import (
	"context"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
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
	// RetentionNow, unless nil, is what an operator has made of that, which the cluster was founded with,
	// and the least that it has been.
	RetentionNow func() (now, least time.Duration)
	Keeping      map[string]app.Keeping // by type
	Queue        *admission.Queue       // paces erasures
	// Spend, unless nil, reports whether the shard's disks have room for so many bytes of background work just now.
	Spend func(bytes int) bool
	// Fail is told when the disk cannot be read.
	Fail func(error)
	// Reads, unless nil, has a place for each read that may be under way on the node. A row
	// is in memory before its size is known, so this is all that bounds those.
	Reads *admission.Places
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
	// AgendaBudget is the same for the [agendaCache].
	AgendaBudget func() int64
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
//
// It only puts its parts together. Each owns its state, is given the few others that it needs, and
// knows nothing of the Session. A send meets the [Activator], the [Reader] and the [Appender].
type Session struct {
	*tenure
	*Reader
	*Appender
	*Activator

	*Agendas
	*Outboxes
	*Browser
	*Feed
	*Sweeps
	*Indexing
	*Maintenance
	*MailRecovery
	*MailWitness
}

// access is what a part needs to read a shard's rows and to change them.
type access struct {
	*tenure
	*Reader
	*Appender
}

// Fence takes a shard over. Once it returns, no earlier host can append, and the
// disk holds all that they did.
func Fence(ctx context.Context, c Config) (*Session, error) {
	desc := c.Log.Descriptor()
	fence := &pb.Entry{Fence: &pb.Fence{AtLeast: leastToken(desc.Epoch, c.TokenFloor), KeepsIds: true, Sweeps: true, Epoch: &desc.Epoch, Feeds: c.Feeds}}
	version := uint32(Version)
	if c.ClusterVersion != nil {
		version = c.ClusterVersion()
	}
	fence.MarksErasures = version >= markedErasuresVersion
	if version >= soundErasuresVersion {
		fence.Fence.Version = version
	}
	result, err := c.Log.Commit(ctx, codec.Encode(fence))
	if err != nil {
		return nil, err
	}
	s := newSession(newTenure(c, desc, result.(*Verdict).Meta))
	if s.inherited, err = s.inheritedKinds(); err != nil {
		return nil, s.checked(err)
	}
	if err := s.declareIndexes(ctx); err != nil {
		return nil, err
	}
	return s, nil
}

func newSession(t *tenure) *Session {
	r := &Reader{tenure: t, schemas: &schemas{slices: t.desc.Range}}
	w := &Appender{tenure: t, backupEpoch: t.meta.Load().BackupEpoch}
	both, timers := access{t, r, w}, newAgendaCache(t.desc.Range, t.AgendaBudget)
	s := &Session{tenure: t, Reader: r, Appender: w, Agendas: &Agendas{r, timers}, Browser: &Browser{r}, Outboxes: &Outboxes{both}}
	s.Feed = &Feed{Reader: r}
	s.Sweeps = &Sweeps{access: both}
	s.Indexing = &Indexing{access: both, sweeps: s.Sweeps}
	s.Maintenance = &Maintenance{access: both, forget: s.tail.clear, erased: make(chan struct{}, 1)}
	s.MailRecovery = &MailRecovery{both, s.Outboxes}
	s.MailWitness = &MailWitness{s.MailRecovery}
	s.Activator = &Activator{access: both, timers: timers, afterErasure: s.noteErasure, oldValues: s.progressOf(sweepOldValues)}
	w.observers = []observer{s.Feed, r.schemas}
	return s
}
