package shipping

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
)

const (
	// baseRate bounds the bytes of rows that a node reads for bases in a second.
	baseRate = 64 << 20
	// pinAtMost is how long a base may keep replaced rows on a disk that was short of room before it began.
	pinAtMost = time.Minute
	// restForRoom lets the store free the rows that a base has kept, before the next keeps them again.
	restForRoom = 30 * time.Second
)

var errNoRoom = errors.New("it was given up, since the disk is short of room")

// bases uploads the bases of the shards that a node leads, in the background.
type bases struct {
	Config
	pace *rate.Limiter
	// One upload at a time holds each. A shard without a base stops all cuts, so it waits for no other kind.
	first, routine chan struct{}
	running        sync.WaitGroup

	mu      sync.Mutex
	uploads map[*replication.Lead]*upload
}

// upload is one base, from its order until a record has it.
type upload struct {
	generation uint64
	replaces   string
	record     atomic.Uint64 // the latest that its shard has shipped for
	cancel     context.CancelFunc

	done chan struct{}
	base archive.Base
	err  error
}

func newBases(c Config) *bases {
	return &bases{
		Config: c, pace: rate.NewLimiter(baseRate, limits.PageFull), uploads: map[*replication.Lead]*upload{},
		first: make(chan struct{}, 1), routine: make(chan struct{}, 1),
	}
}

// tend begins, ends or reports an upload, as an order demands. The shard has just shipped all that the order asks.
func (b *bases) tend(a *archive.Archive, l *replication.Lead, o order,
	record uint64) (_ *archive.Base, failure string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	u := b.uploads[l]
	if u != nil && (u.generation != o.Generation || u.replaces != o.Replaces) {
		u.cancel()
		u = nil
		delete(b.uploads, l)
	}
	if u == nil {
		if o.WantsBase && !l.Over() {
			b.begin(a, l, o, record)
		}
		return nil, ""
	}
	u.record.Store(max(u.record.Load(), record))
	select {
	case <-u.done:
	default:
		return nil, ""
	}
	if u.err != nil {
		delete(b.uploads, l)
		return nil, fmt.Sprintf("the base of shard %d: %v", o.Shard, u.err)
	}
	return &u.base, ""
}

// begin needs the lock.
func (b *bases) begin(a *archive.Archive, l *replication.Lead, o order, record uint64) {
	ctx, cancel := context.WithCancel(l.Context())
	u := &upload{generation: o.Generation, replaces: o.Replaces, cancel: cancel, done: make(chan struct{})}
	u.record.Store(record)
	b.uploads[l] = u
	started := b.Table().Archive.StartedMs
	b.running.Go(func() {
		defer close(u.done)
		defer cancel()
		lane := b.routine
		if o.Replaces == "" {
			lane = b.first
		}
		select {
		case lane <- struct{}{}:
			u.base, u.err = b.upload(ctx, a, l, u.record.Load(), started)
			if errors.Is(u.err, errNoRoom) {
				time.AfterFunc(restForRoom, func() { <-lane })
			} else {
				<-lane
			}
		case <-ctx.Done():
			u.err = ctx.Err()
		}
	})
}

// forget is for a lead that is over.
func (b *bases) forget(l *replication.Lead) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.uploads, l)
}

func (b *bases) upload(ctx context.Context, a *archive.Archive, l *replication.Lead, record uint64,
	started int64) (base archive.Base, err error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}()
	base = archive.Base{Time: b.Now().UTC(), Record: record}
	view, err := l.View()
	if err != nil {
		return base, err
	}
	defer view.Close()
	defer b.Disk.DB.Holders.Add(func() { giveUp(errNoRoom) })()
	base.At = view.Position
	if base.Epoch, err = journal.EpochOf(view.Meta); err != nil {
		return base, err
	}
	w := a.NewBase(l.Descriptor().Shard, base, view.Meta)
	var page api.Rows
	var next []byte
	for began, more := time.Now(), true; more; {
		if b.Table().Archive.StartedMs != started {
			return base, errors.New("the archive has been stopped")
		} else if b.Disk.NearReserve() && time.Since(began) > pinAtMost {
			return base, errNoRoom
		}
		if page, next, err = b.read(view, page[:0], next); err != nil {
			return base, err
		}
		more = next != nil
		if err := b.store(ctx, w, page); err != nil {
			return base, err
		}
	}
	return w.Finish(ctx)
}

// read returns a page of rows from a key on, and the key of the next, which is nil after the last.
func (b *bases) read(view *replication.View, page api.Rows, from []byte) (_ api.Rows, next []byte, err error) {
	slicer := admission.Slicer{Queue: b.Queue}
	rows := 0
	err = view.Scan(from, func(key, value []byte) bool {
		if len(page) >= limits.PageFull {
			next = append(next, key...)
			return false
		}
		if rows++; rows%64 == 0 {
			slicer.Step()
		}
		page = page.Append(key, value)
		return true
	})
	return page, next, err
}

func (b *bases) store(ctx context.Context, w *archive.BaseWriter, page api.Rows) error {
	for owed := len(page); owed > 0; owed -= limits.PageFull {
		if err := b.pace.WaitN(ctx, min(owed, limits.PageFull)); err != nil {
			return err
		}
	}
	b.Queue.Yield()
	return w.Add(ctx, page)
}
