package journal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A shard's feed is the turns of some types in the order of their commit. It costs other types nothing.
//
// A host's fence adds the types that its program feeds to those that the shard has recorded, and every
// host feeds all of those. So a build that lacks the declaration leaves no hole.
//
// Replicas number such turns as they apply them, and write one small row for each, which leads
// from the number to the turn's history. That row lies in the turn's own slice and partition. So
// it expires with the turn, and follows it through a move or a split with no work of its own.
// Both halves of a split count on from the same number, so a number is a place in either.
//
// The price is that a reader must visit every slice for the numbers that it wants, and sort them.
// One that keeps up is spared that by the [feedTail].

// The reasons for which a feed cannot go on from a place. With each, turns may have been missed.
var (
	ErrFeedExpired = errors.New("the turns after that cursor have outlived the retention")
	ErrFeedReset   = errors.New("the shard has been recovered by force, or restored, since that cursor")
	ErrFeedAhead   = errors.New("the shard has not come as far as that cursor")
)

// Fed is a turn in a feed.
type Fed struct {
	Number uint64
	Actor  ident.Actor
	Past
}

// feedKey sorts before the slice's history, as that of an actor with an empty address would.
func feedKey(k kind, s ident.Slice, number uint64) []byte {
	return owner{slice: s}.key(k, nil, be64(number))
}

func isFeedKey(key []byte) bool {
	return historyRing.has(kind(key[0])) && len(key) > sliceKeyLen && key[sliceKeyLen] == 0
}

// recordFeeds applies a fence's part. No type ever leaves the feed, since its readers could not tell.
func recordFeeds(meta *pb.Meta, f *pb.Fence) {
	for _, typ := range f.Feeds {
		if at, known := slices.BinarySearch(meta.Feeds, typ); !known {
			meta.Feeds = slices.Insert(meta.Feeds, at, strings.Clone(typ))
		}
	}
}

// feeds reports whether an actor's turns go into the feed.
func (s *tenure) feeds(o owner) bool { return hasType(s.meta.Load().Feeds, o.address) }

func hasType(types []string, address string) bool {
	return slices.ContainsFunc(types, func(typ string) bool {
		return len(address) > len(typ) && address[len(typ)] == '/' && address[:len(typ)] == typ
	})
}

// feed gives a turn the shard's next number.
func (a *appender) feed(o owner, position uint64) {
	m := a.meta
	if m.Fed++; len(m.FeedEras) == 0 || m.FeedEras[len(m.FeedEras)-1].Era != m.Era {
		m.FeedEras = append(m.FeedEras, &pb.FeedEra{Era: m.Era, First: m.Fed})
	}
	a.value = binary.BigEndian.AppendUint64(appendText(a.value[:0], o.address), position)
	a.set(owner{slice: o.slice}, historyRing.at(m.Era), nil, be64(m.Fed), a.value)
}

// Feed serves the readers of a shard's feed.
type Feed struct {
	*Reader
	tail feedTail
}

func (s *Feed) accepted(b *batch, v *Verdict) { s.tail.settle(b, v, s.FeedBudget) }

// FeedBounds passes the log's barrier, and so counts every turn that was acknowledged before the call.
func (s *Feed) FeedBounds(ctx context.Context) (api.FeedBounds, error) {
	s.tail.want()
	err := s.barrier(ctx)
	return s.feedBounds(), err
}

// AwaitFeed returns the feed's bounds once they differ from the known ones, or ctx has ended. It asks no other replica.
func (s *Feed) AwaitFeed(ctx context.Context, known api.FeedBounds) (api.FeedBounds, error) {
	grown := s.tail.want() // first, so that a turn is either counted below or closes it
	if s.feedBounds().SameEnd(known) {
		select {
		case <-grown:
		case <-ctx.Done():
		case <-s.ctx.Done():
		}
	}
	return s.feedBounds(), s.checked(nil)
}

func (s *Feed) feedBounds() api.FeedBounds {
	meta := s.meta.Load()
	return api.FeedBounds{
		End: s.desc.Range.End, Recoveries: s.desc.Epoch, Types: meta.Feeds,
		Oldest: keptEras(meta, s.proposedEras().oldest)[0].First, Next: meta.Fed + 1,
	}
}

// keptEras lists those of the feed that have not expired, and then one that begins after its last turn.
func keptEras(meta *pb.Meta, oldest uint32) []*pb.FeedEra {
	kept := slices.DeleteFunc(slices.Clone(meta.FeedEras), func(f *pb.FeedEra) bool { return f.Era < oldest })
	return append(kept, &pb.FeedEra{First: meta.Fed + 1})
}

// ReadFeed returns committed turns that follow a place, in order, and the number to go on from. A page may be short,
// or empty, with more to come. It is for a reader who has just passed [Feed.FeedBounds], and so sees every erasure.
//
// It calls pace often, which may wait. So it takes none of [Config.Reads], and the caller must bound how many are under way.
//
// It reads only those of the place's slices that this shard has. For the others, as after a split, the same
// place must be taken to their shards.
func (s *Feed) ReadFeed(q api.FeedRead, pace func()) (turns []Fed, next uint64, err error) {
	r := feedRead{FeedRead: q, next: q.From.Next, pace: pace}
	r.From.Range.End = min(q.From.Range.End, s.desc.Range.End)
	switch bounds := s.feedBounds(); {
	case !s.desc.Range.Contains(q.From.Range.Start):
		return nil, 0, ErrMoved
	case q.From.Recoveries != bounds.Recoveries:
		return nil, 0, ErrFeedReset
	case r.next < bounds.Oldest:
		return nil, 0, ErrFeedExpired
	case r.next > bounds.Next:
		return nil, 0, ErrFeedAhead
	case r.next == bounds.Next:
		return nil, r.next, nil
	}
	if runs := s.tail.from(r.next); len(runs) > 0 {
		err = r.readTail(runs)
	} else {
		err = r.readDisk(s)
	}
	if err := s.checked(err); err != nil {
		return nil, 0, err
	} else if r.expired {
		return nil, 0, ErrFeedExpired
	}
	return r.turns, r.next, nil
}

// feedRead is the reading of one page.
type feedRead struct {
	api.FeedRead
	turns   []Fed
	size    int // of those, as JSON
	next    uint64
	expired bool
	pace    func()
}

func (r *feedRead) wants(a ident.Actor) bool {
	return slices.Contains(r.Types, a.Type) && r.Keys.Cover(a.Key)
}

func (r *feedRead) full() bool { return len(r.turns) >= max(r.Limit, 1) || r.size >= max(r.Bytes, 1) }

func (r *feedRead) add(turn Fed) {
	r.pace()
	r.turns, r.size = append(r.turns, turn), r.size+turn.SizeVT()+len(turn.Actor.Key)
}

// How many numbers one page looks for on the disk. It costs a seek in each slice to look for any at all.
const minFeedWindow, maxFeedWindow = 1 << 10, 1 << 16

func (r *feedRead) readDisk(s *Feed) error {
	// The order matters. The iterator has every turn that meta counts. An erasure that is
	// no longer listed is finished in it. And it has lost no era that is still kept after.
	meta, span := s.meta.Load(), r.From.Range
	return s.walkErased(historySpan(span), func(it *disk.Iterator, pending *erasures) error {
		eras := keptEras(meta, s.proposedEras().oldest)
		after := slices.IndexFunc(eras, func(f *pb.FeedEra) bool { return f.First > r.next })
		if r.expired = after == 0; r.expired {
			return nil
		}
		share := int(s.desc.Range.End-s.desc.Range.Start) / int(span.End-span.Start)
		window := min(max(r.Limit, minFeedWindow)*share, maxFeedWindow)
		partition, end := historyRing.at(eras[after-1].Era), min(eras[after].First, r.next+uint64(window))
		rows, err := r.rows(it, partition, end)
		if err != nil {
			return err
		}
		erased := map[uint64]bool{}
		for _, turn := range rows {
			r.pace()
			if is, err := pending.cover(turn.Actor, uint64(turn.Position)); err != nil {
				return err
			} else if is {
				erased[turn.Number] = true
			}
		}
		slices.SortFunc(rows, func(a, b Fed) int { return cmp.Compare(a.Number, b.Number) })
		for _, turn := range rows {
			if r.next = turn.Number; r.full() {
				return nil
			}
			o := ownerOf(turn.Actor)
			key := o.key(partition, nil, be64(uint64(turn.Position)))
			if !it.SeekGE(key) || !bytes.Equal(it.Key(), key) {
				return cmp.Or(it.Error(), malformed(key))
			}
			turn.Record = new(pb.Record)
			if err := current(it, turn.Record); err != nil {
				return err
			}
			if erased[turn.Number] {
				redactRecord(turn.Record)
			}
			r.add(turn)
		}
		r.next = end
		return nil
	})
}

// rows gathers the wanted turns below a number from each slice, without their records. Slices with no rows in the partition cost no seek.
func (r *feedRead) rows(it *disk.Iterator, partition kind, below uint64) (rows []Fed, err error) {
	for slice := r.From.Range.Start; slice < r.From.Range.End; {
		r.pace()
		end := feedKey(partition, slice, below)
		ok := it.SeekGE(feedKey(partition, slice, r.next))
		for ; ok && bytes.Compare(it.Key(), end) < 0; ok = it.Next() {
			r.pace()
			value, err := it.Value()
			if err != nil {
				return nil, err
			}
			actor, position, whole := cutActor(value)
			if !whole || len(position) != 8 || len(it.Key()) != len(end) {
				return nil, malformed(it.Key())
			}
			if r.wants(actor) {
				rows = append(rows, Fed{lastNumber(it.Key()), actor, Past{Position: ident.Position(lastNumber(position))}})
			}
		}
		if !ok || kind(it.Key()[0]) != partition {
			return rows, it.Error()
		}
		slice = max(slice+1, sliceOf(it.Key()))
	}
	return rows, nil
}

// CursorOf is the place of an actor in the list of [Browser.Actors].
func CursorOf(a ident.Actor) Cursor { return ownerOf(a).key(kindHead, nil, nil)[1:] }
