package journal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A type may have its actors' ids forgotten some time after their end. The turn that ends one leaves a row:
//
//	kindErasure · slice · endsMark · type · the shard's age · actor · position → the id from which deleting goes on
//
// No later turn looks for that row. When its time has come, a [Visit] compares its position with the actor's, and deletes
// ids only if they are equal. The row has the time of the end, and not when it is due, so the program that runs then decides.
//
// Only receipts go. Positions and the counts of mail and calls stay, since other actors and services go by those.

// endsMark sets these rows apart from an erasure's own, whose address is never empty.
const endsMark = 0

// idsInAVisit bounds an aside, which the actor's and the shard's turns wait behind.
const idsInAVisit = 256

// anyMessage is the name in the waiver of a type that has had ids forgotten so.
const anyMessage = ""

func endsOrder(actorType string, age time.Duration) []byte {
	return binary.BigEndian.AppendUint64(appendText([]byte{endsMark}, actorType), uint64(age.Milliseconds()))
}

// noteEnd writes that row, if the turn calls for one.
func (d *Draft) noteEnd(t *Turn) {
	if !t.Output.Ends {
		return
	}
	s := d.actor.s
	if actorType, _, _ := strings.Cut(d.actor.address, "/"); s.Keeping[actorType].IDsAfterEnd > 0 {
		d.write(kindErasure, endsOrder(actorType, s.age()), be64(uint64(t.Position)), []byte{0}, false)
	}
}

// IDExpiry forgets the ids of one shard's ended actors.
type IDExpiry struct {
	s     *access
	visit func([]*Visit) error // as for a [Sweep]
}

// NewIDExpiry readies that work.
func (s *Maintenance) NewIDExpiry(visit func([]*Visit) error) IDExpiry {
	return IDExpiry{&s.access, visit}
}

// Run returns when the session ends, or at once if no type asks for it.
func (e IDExpiry) Run() {
	s := e.s
	types := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Keeping)), func(t string) bool { return s.Keeping[t].IDsAfterEnd == 0 })
	for more := len(types) > 0; more; more = wake.After(s.ctx, s.rest()) {
		for _, actorType := range types {
			if e.pass(actorType) != nil {
				return
			}
		}
	}
}

// pass forgets all of a type's ids whose time has come. It fails only if the session is over.
func (e IDExpiry) pass(actorType string) error {
	s := e.s
	// Clients take it that every id outlasts the retention, and speak of their doubts only beyond it.
	before := s.age() - s.slack() - min(max(s.Keeping[actorType].IDsAfterEnd, s.retention()), s.age())
	if s.retentionIsNew() {
		return nil
	} else if before.Milliseconds() <= int64(s.restored.GetAgeMs()) { // a backup's rows have the ages of other shards
		return nil
	}
	for from := s.desc.Range.Start; ; {
		visits, err := e.due(actorType, before, from)
		if err != nil || len(visits) == 0 {
			return err
		}
		// The waiver first, so that no message in doubt finds its id gone without it.
		waiver := waiverOf(actorType, anyMessage)
		if !slices.Contains(s.meta.Load().Waivers, waiver) && s.commit(s.ctx, func(entry *pb.Entry) { entry.Waivers = append(entry.Waivers, waiver) }) == nil {
			return ErrEnded
		} else if err := e.visit(visits); err != nil {
			return err
		}
		from = visits[0].Actor.Slice() // an actor with many ids is still due
	}
}

// due finds a few ends from before an age, beginning in a slice.
func (e IDExpiry) due(actorType string, before time.Duration, slice ident.Slice) (visits []*Visit, err error) {
	at := func(age time.Duration) []byte {
		return append(appendSlice(nil, kindErasure, slice), endsOrder(actorType, age)...)
	}
	err = e.s.walk(span(kindErasure, e.s.desc.Range), func(it *disk.Iterator) error {
		for ok := it.SeekGE(at(0)); ok && len(visits) < stepPicks; {
			end := at(before)
			if bytes.Compare(it.Key(), end) >= 0 {
				slice = max(slice+1, sliceOf(it.Key()))
				ok = it.SeekGE(at(0))
				continue
			}
			actor, _, whole := cutActor(it.Key()[min(len(end), len(it.Key())):])
			if !whole || actor.Slice() != slice {
				return malformed(it.Key())
			}
			visits = append(visits, &Visit{Actor: actor, job: forgetIDsJob, keys: [][]byte{bytes.Clone(it.Key())}})
			ok = it.Next()
		}
		return nil
	})
	return visits, e.s.checked(err)
}

var forgetIDsJob = &SweepJob{picks: func(sweptRow) bool { return true }, revise: forgetIDs}

func forgetIDs(a *Actor, rows []sweptRow, v *Visit) (Aside, error) {
	key := v.keys[0]
	order, position := key[sliceKeyLen:][:len(endsOrder(v.Actor.Type, 0))], lastNumber(key)
	var ids []rowName
	var next []byte
	var err error
	if position == uint64(a.position) {
		ids, next, err = a.idsToForget(string(rows[0].value))
	}
	return func(d *Draft) error {
		for _, id := range ids {
			d.write(id.kind, nil, []byte(id.name), nil, true)
		}
		d.write(kindErasure, order, be64(position), next, next == nil)
		return nil
	}, a.s.checked(err)
}

// idsToForget lists one visit's receipts, from an id on, and returns the id at which the next must go on, or nil.
func (a *Actor) idsToForget(from string) (found []rowName, next []byte, err error) {
	markedFrom := uint64(a.s.FirstTokenAtVersion13())
	walkErr := a.walkIDs(func(ids *idIterator) {
		for ok, rows, size := ids.seek(from), 0, 0; ok && err == nil; ok, rows = ids.next(), rows+1 {
			k, id := kind(ids.at.Key()[0]), string(ids.id())
			if (rows >= idsInAVisit || size >= stepBytes) && id != from {
				next = []byte(id)
				return
			}
			var r pb.Receipt
			err = current(ids.at, &r)
			if size += len(r.Reply); !receiptRing.has(k) && !outlastsEnd(id, &r, markedFrom) { // that ring expires by itself
				found = append(found, rowName{k, id})
			}
		}
	})
	return found, next, cmp.Or(walkErr, err)
}

// outlastsEnd reports whether a receipt must stay. An erasure's does, since its repeat would erase later turns. Under
// a token below markedFrom, that may be any which has no reply. A bar stays too: it may have been promised a moment ago.
func outlastsEnd(id string, r *pb.Receipt, markedFrom uint64) bool {
	mayHaveErased := r.Token < markedFrom && len(r.Reply) == 0 && !r.Refused
	return r.Erases || mayHaveErased || givenFor(r, api.EraseMessage, []byte("{}")) || strings.HasPrefix(id, barMark)
}

// markedErasuresVersion brought the note of the token from which receipts say if their turns erased.
const markedErasuresVersion = 13

// FirstTokenAtVersion13 is the token in that note. Until the shard has one, no earlier host has written at that version.
func (s *tenure) FirstTokenAtVersion13() ident.Token {
	return cmp.Or(ident.Token(s.meta.Load().ErasuresMarkedFrom), s.token)
}

// noteMarkedErasures applies an entry's part in that note, once the entry's token is the shard's.
func noteMarkedErasures(meta *pb.Meta, e *pb.Entry) {
	if e.MarksErasures && meta.ErasuresMarkedFrom == 0 {
		meta.ErasuresMarkedFrom = meta.Token
	}
}
