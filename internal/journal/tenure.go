package journal

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// tenure is what all parts of a [Session] may know: which shard it holds, under which fence, how old
// that shard is, and whether the hold has ended. Only the [Appender] changes meta and eras.
type tenure struct {
	Config
	desc     replication.Descriptor
	token    ident.Token
	born     time.Time
	bornAge  time.Duration
	restored *pb.Restored // nil unless the cluster began as a backup
	calendar atomic.Pointer[calendar]
	ctx      context.Context
	end      context.CancelCauseFunc

	eras atomic.Pointer[eras]    // of the last entry proposed
	meta atomic.Pointer[pb.Meta] // after the last entry that was settled
}

// newTenure begins with the shard's Meta after a fence.
func newTenure(c Config, desc replication.Descriptor, meta *pb.Meta) *tenure {
	t := &tenure{
		Config: c, desc: desc, token: ident.Token(meta.Token), restored: meta.Restored,
		born: time.Now(), bornAge: time.Duration(meta.AgeMs) * time.Millisecond,
	}
	t.meta.Store(meta)
	t.calendar.Store(newCalendar(c.Retention, meta))
	t.eras.Store(&eras{meta.OldestEra, meta.Era})
	t.ctx, t.end = context.WithCancelCause(c.Log.Context())
	return t
}

// Token is the fence's.
func (s *tenure) Token() ident.Token { return s.token }

// Range is the slices whose actors the session holds.
func (s *tenure) Range() ident.Range { return s.desc.Range }

// Shard is the shard that the session writes to.
func (s *tenure) Shard() ident.Shard { return s.desc.Shard }

// Context ends with the session, and its cause says why.
func (s *tenure) Context() context.Context { return s.ctx }

// Close ends the session.
func (s *tenure) Close() { s.end(ErrEnded) }

// checked passes judgement on a read of the disk. A replica's rows may be
// replaced once its Lead is over, so only what was read before that counts.
func (s *tenure) checked(err error) error {
	if err != nil {
		s.end(err)
		s.Fail(err)
	}
	if s.Log.Context().Err() != nil || s.ctx.Err() != nil {
		return ErrEnded
	}
	return nil
}
