package journal

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The backup of an epoch is every shard as it stood just before its first entry
// of that epoch. Shards get there at different times, and yet agree about all
// mail (the idea is Lai and Yang's, "On distributed snapshots", 1987):
//
//   - Mail that is sent after its sender's cut carries the epoch, so its turn comes
//     after its receiver's cut. No backup has a charge without its fee.
//   - The receipt for a turn after the receiver's cut carries the epoch, so the trim
//     comes after the sender's cut. Mail that a backup has not applied, it has in an outbox.
//
// Both rest on a session's epoch being at least that of every committed entry, so
// it starts from the fence's. A host may die before it commits an epoch that it has
// heard of. But then it has not committed the mail or receipt that brought the epoch
// either, and when that is repeated it brings the epoch again.
//
// The halves of a split inherit the epoch: either one cut covers both, or each
// takes its own.

// cutLife is how long a cut outlasts the last sign that somebody wants it. While
// it lives, the store keeps every row that has since been replaced.
const cutLife = 3 * time.Minute

// ErrNoCut means that this node never took a cut, or has dropped it, perhaps for want of room.
var ErrNoCut = errors.New("this node does not hold that cut; it may have restarted, or have given the cut up since its disk is nearly full")

// Mark commits an entry of that backup epoch at least, and returns the shard's.
func (s *Session) Mark(ctx context.Context, epoch uint64) (uint64, error) {
	if !scanned(s.meta.Load(), s.desc.Epoch) { // its rows do not say that their list of forgotten mail is incomplete
		return 0, ErrScanning
	} else if err := s.needRecordedReleases(); err != nil {
		return 0, err
	}
	s.SeeBackupEpoch(epoch)
	meta := s.commit(ctx, func(*pb.Entry) {})
	if meta == nil {
		return 0, ErrEnded
	}
	return meta.BackupEpoch, nil
}

// Cuts holds the cuts that a node's replicas have taken. They are snapshots of the store,
// so they outlive a replica that splits or moves away, but not the process. Every
// replica takes the same ones, as does one that applies the entry again after a
// crash, and any can finish what another began to give.
type Cuts struct {
	db   *disk.Store
	fail func(error)

	mu    sync.Mutex // appliers take it, so it is not held while a view is read
	cuts  []*cut
	wants map[string]want // by the name of the backup command
	reads sync.WaitGroup
}

// want is the epoch whose cuts a backup needs, or 0 while it has yet to choose, and may need any.
type want struct {
	epoch uint64
	said  time.Time
}

func (w want) lapsed() bool { return time.Since(w.said) > cutLife }

type cut struct {
	api.Cut
	// It serves the epochs after from, up to to: a shard may skip some.
	from, to uint64
	era      uint32 // the shard's
	view     *disk.Snapshot
	expiry   *time.Timer
	unlist   func() // from the store's [disk.Holders]
	users    int    // the list of cuts, and each read
}

// newCut describes a shard before an entry of that age.
func newCut(d *replication.Descriptor, meta *pb.Meta, ageMs uint64) *cut {
	return &cut{era: meta.Era, Cut: api.Cut{
		Start: d.Range.Start, End: d.Range.End, Token: ident.Token(meta.Token), Recoveries: d.Epoch,
		AgeMs: max(meta.AgeMs, ageMs), ErasuresMarkedFrom: ident.Token(meta.ErasuresMarkedFrom),
	}}
}

func (c *cut) serves(epoch uint64) bool {
	epoch = BackupEpochFrom(epoch)
	return c.from < epoch && epoch <= c.to
}

func (c *cut) leave() {
	if c.users--; c.users == 0 {
		c.unlist()
		c.view.Close()
	}
}

// NewCuts makes an empty set. fail is told when the disk cannot be read.
func NewCuts(db *disk.Store, fail func(error)) *Cuts {
	return &Cuts{db: db, fail: fail, wants: map[string]want{}}
}

// take runs on the shard's applier, before e has written anything.
func (cs *Cuts) take(d *replication.Descriptor, meta *pb.Meta, e *pb.Entry) {
	if BackupEpochFrom(meta.BackupEpoch+1) > e.BackupEpoch { // only a tick
		return
	}
	c := newCut(d, meta, e.AgeMs)
	c.from, c.to, c.users = meta.BackupEpoch, e.BackupEpoch, 1
	c.view = cs.db.NewSnapshot(Machine{}.Spans(*d)...)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	drop := func() { cs.drop(func(other *cut) bool { return other == c }) }
	c.expiry, c.unlist = time.AfterFunc(cutLife, drop), cs.db.Holders.Add(drop)
	cs.cuts = append(cs.cuts, c)
}

// Hold keeps the cuts of an epoch for another cutLife, and lists them.
func (cs *Cuts) Hold(epoch uint64) []api.Cut {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	held := []api.Cut{}
	for _, c := range cs.cuts {
		if c.serves(epoch) {
			c.expiry.Reset(cutLife)
			held = append(held, c.Cut)
		}
	}
	return held
}

// Want notes that a backup needs the cuts of an epoch, so that for another cutLife no other backup
// can release them. Two that begin together take the same epoch, and one cut may serve several.
func (cs *Cuts) Want(holder string, epoch uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	maps.DeleteFunc(cs.wants, func(_ string, w want) bool { return w.lapsed() })
	cs.wants[holder] = want{epoch, time.Now()}
}

// Release ends a backup's want, and drops those cuts of its epoch that no other wants.
func (cs *Cuts) Release(holder string, epoch uint64) {
	cs.mu.Lock()
	delete(cs.wants, holder)
	cs.mu.Unlock()
	cs.drop(func(c *cut) bool { return c.serves(epoch) && !cs.wanted(c) })
}

// wanted needs cs.mu.
func (cs *Cuts) wanted(c *cut) bool {
	for _, w := range cs.wants {
		if !w.lapsed() && (w.epoch == 0 || c.serves(w.epoch)) {
			return true
		}
	}
	return false
}

// Close drops all cuts. The replicas must have stopped.
func (cs *Cuts) Close() {
	cs.drop(func(*cut) bool { return true })
	cs.reads.Wait()
}

func (cs *Cuts) drop(match func(*cut) bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.cuts = slices.DeleteFunc(cs.cuts, func(c *cut) bool {
		if !match(c) {
			return false
		}
		c.expiry.Stop()
		c.leave()
		return true
	})
}

func (cs *Cuts) open(epoch uint64, want api.Cut) (_ *cut, done func()) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	i := slices.IndexFunc(cs.cuts, func(c *cut) bool {
		want.ErasuresMarkedFrom = c.ErasuresMarkedFrom // it follows from the rest, so a reader need not give it
		return c.Cut == want && c.serves(epoch)
	})
	if i < 0 {
		return nil, nil
	}
	c := cs.cuts[i]
	c.users++
	cs.reads.Add(1)
	return c, func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		c.leave()
		cs.reads.Done()
	}
}

// storedKind is the kind in the store of the rows that the backup has under k. Shards are
// in different eras, so a backup has every ring turned as if its shard were in restoredEra.
func (c *cut) storedKind(k kind) kind {
	for _, r := range rings {
		if r.has(k) {
			return r.at(c.era + uint32(k-r.first)*r.eras)
		}
	}
	return k
}

// Read returns a page of a cut's rows, in the order of their keys. It leaves out the
// feed, whose numbers would mean nothing in the shards of another cluster.
func (cs *Cuts) Read(p api.CutPage) (rows api.Rows, err error) {
	c, done := cs.open(p.Epoch, p.Cut)
	if c == nil {
		return nil, ErrNoCut
	}
	defer done()
	if rows, err = c.page(c.view, p.After); err != nil {
		cs.fail(err)
		return nil, err
	}
	return rows, nil
}

func (c *cut) page(view disk.Reader, after []byte) (rows api.Rows, err error) {
	from := append(slices.Clone(after), 0)
	if len(after) > 0 { // most shards that need a second page fill it
		rows = make(api.Rows, 0, limits.PageFull+limits.PageFull/16)
	}
	for _, k := range kinds {
		if byte(k) < from[0] || len(rows) >= limits.PageFull || err != nil {
			continue
		}
		stored := span(c.storedKind(k), ident.Range{Start: c.Start, End: c.End})
		start := stored.Start
		if byte(k) == from[0] {
			start = slices.Concat(start[:1], from[1:])
		}
		err = walk(view, stored, func(it *disk.Iterator) error {
			var key []byte
			for ok := it.SeekGE(start); ok && len(rows) < limits.PageFull; ok = it.Next() {
				value, err := it.Value()
				if err != nil {
					return err
				}
				if key = append(append(key[:0], byte(k)), it.Key()[1:]...); !isFeedKey(key) {
					rows = rows.Append(key, value)
				}
			}
			return nil
		})
	}
	return rows, err
}
