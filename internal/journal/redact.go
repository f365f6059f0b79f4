package journal

import (
	"bytes"
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// This is the second stage of an erasure, and what readers do until it has ended. See erase.go.

// One entry takes only so many rows, or bytes in them, since the shard's turns wait meanwhile.
const eraseRows, eraseBytes = 256, 4 << 20

// redactedRowBytes is roughly what is left of a row. That is written long before the old one is freed.
const redactedRowBytes = 256

// erasedUpTo is the position up to which the actor's receipts may have replies that must not be shown.
func (a *Actor) erasedUpTo() (uint64, error) {
	if a.erased == nil {
		erased := new(pb.Erasure)
		if _, err := a.lookup(kindErasure, "", erased); err != nil {
			return 0, err
		}
		a.erased = erased
	}
	return a.erased.Position, nil
}

// An unfinished erasure awaits its second stage.
type unfinished struct {
	owner
	upTo uint64
}

// someErasures lists the first few in a span, and says where the others begin, if there are any.
func (s *Maintenance) someErasures(rows disk.Span) (found []unfinished, next []byte, err error) {
	err = walk(s.DB, rows, func(it *disk.Iterator) error {
		for ok := it.First(); ok; {
			if ends := append(appendSlice(nil, kindErasure, sliceOf(it.Key())), endsMark); bytes.HasPrefix(it.Key(), ends) {
				ends[sliceKeyLen]++
				ok = it.SeekGE(ends)
				continue
			} else if len(found) == eraseRows {
				next = bytes.Clone(it.Key())
				break
			}
			var e pb.Erasure
			if err := current(it, &e); err != nil {
				return err
			}
			actor, _, whole := cutActor(it.Key()[sliceKeyLen:])
			if !whole {
				return malformed(it.Key())
			}
			found = append(found, unfinished{ownerOf(actor), e.Position})
			ok = it.Next()
		}
		return nil
	})
	return found, next, err
}

// erasures are those that were unfinished at one moment. They may be too many for memory.
type erasures struct {
	it *disk.Iterator
	// empty is the last gap that a seek has found. It may be full of deleted rows, so ask in the order of slices.
	empty disk.Span
}

// walkErased is [walk] for a reader of turns. An erasure that it is not given is finished in its rows, or is later than the read.
func (s *Reader) walkErased(rows disk.Span, read func(*disk.Iterator, *erasures) error) error {
	all := span(kindErasure, s.desc.Range)
	return walk(s.DB, all, func(it *disk.Iterator) error {
		e := &erasures{it: it}
		if err := e.seek(all.Start); err != nil {
			return err
		}
		return walk(s.DB, rows, func(it *disk.Iterator) error { return read(it, e) })
	})
}

func (e *erasures) seek(key []byte) error {
	if e.empty = (disk.Span{Start: key, End: []byte{byte(kindErasure) + 1}}); e.it.SeekGE(key) {
		e.empty.End = bytes.Clone(e.it.Key())
	}
	return e.it.Error()
}

// cover reports whether an actor's turn is erased.
func (e *erasures) cover(actor ident.Actor, position uint64) (bool, error) {
	key := ownerOf(actor).key(kindErasure, nil, nil)
	if e.empty.Contains(key) {
		return false, nil
	} else if err := e.seek(key); err != nil || e.empty.Contains(key) {
		return false, err
	}
	var erased pb.Erasure
	err := current(e.it, &erased)
	return position <= erased.Position, err
}

// redactRecord takes out of a turn what its actor was told, and what it said.
func redactRecord(r *pb.Record) {
	r.Body, r.StoredBody, r.Reason, r.Root, r.Way, r.Erased = nil, nil, "", nil, 0, true
	if r.Result != nil {
		r.Result.Data = nil
	}
}

// redact returns the new value for a row of history or a receipt, or nil if it is to stay as it is.
func redact(key, value []byte, upTo uint64) ([]byte, error) {
	if historyRing.has(kind(key[0])) {
		var r pb.Record
		if err := decode(key, value, &r); err != nil || r.Erased && len(r.Root) == 0 || lastNumber(key) > upTo {
			return nil, err
		}
		redactRecord(&r)
		return codec.Encode(&r), nil
	}
	var r pb.Receipt
	if err := decode(key, value, &r); err != nil || len(r.Reply) == 0 || r.Position > upTo {
		return nil, err
	}
	r.Reply, r.Erased = nil, true
	return codec.Encode(&r), nil
}

// finishErasures is the second stage. It fails only if the session is over.
func (s *Maintenance) finishErasures() error {
	if err := s.checked(nil); err != nil {
		return err
	}
	for rest := span(kindErasure, s.desc.Range); rest.Start != nil; {
		some, next, err := s.someErasures(rest)
		if err := s.checked(err); err != nil {
			return err
		}
		for _, e := range some {
			if err := s.finishErasure(e.owner, e.upTo); err != nil {
				return err
			}
		}
		rest.Start = next
	}
	return nil
}

func (s *Maintenance) finishErasure(o owner, upTo uint64) error {
	commit := func(r *pb.Redaction) error {
		r.Actor, r.Position, r.Outlasts = o.address, upTo, true
		return s.commitRedaction(r)
	}
	step := redactionStep{owner: o, upTo: upTo}
	for _, rest := range o.redactedSpans() {
		for rest.Start != nil {
			if err := s.checked(s.walk(rest, func(it *disk.Iterator) (err error) {
				rest.Start, err = step.gather(it)
				return err
			})); err != nil {
				return err
			} else if rest.Start == nil {
				break
			} else if len(step.keys) > 0 && commit(&pb.Redaction{Keys: step.keys}) != nil {
				return ErrEnded
			}
			step = redactionStep{owner: o, upTo: upTo}
			s.Queue.Yield() // each step is background work
		}
	}
	s.Queue.Yield()
	return commit(&pb.Redaction{Keys: step.keys, Last: true})
}

// commitRedaction is only for [Maintenance.Maintain], since an entry has room for one.
func (s *Maintenance) commitRedaction(r *pb.Redaction) error {
	if err := s.awaitRoom(r.SizeVT() + (1+len(r.Keys))*redactedRowBytes); err != nil {
		return err
	}
	saved := make(chan *pb.Meta, 1)
	s.enqueue(func(b *batch) (size int) {
		b.entry.Redaction, b.awaited = r, append(b.awaited, saved)
		return sizeInEntry(r.SizeVT())
	})
	if s.await(s.ctx, saved) == nil {
		return ErrEnded
	}
	return nil
}

// redactedSpans have the rows that the second stage changes. The last has other actors' too.
func (o owner) redactedSpans() (spans []disk.Span) {
	for _, k := range redactedKinds {
		spans = append(spans, o.all(k))
	}
	return append(spans, sliceSpan(kindRefused, o.slice))
}

// isRefusal reports whether a key is that of one of the actor's refusals, up to a position.
func (o owner) isRefusal(key []byte, upTo uint64) bool {
	address, _, _ := cutText(key[min(sliceKeyLen+4, len(key)):])
	return sliceSpan(kindRefused, o.slice).Contains(key) && address == o.address && lastNumber(key) <= upTo
}

// A redactionStep gathers the rows that one entry is to change.
type redactionStep struct {
	owner
	upTo        uint64
	keys        [][]byte
	rows, bytes int // that it has looked at
}

// gather returns the key at which the next step must go on, or nil if this one has seen all the rows.
func (r *redactionStep) gather(it *disk.Iterator) (next []byte, err error) {
	for ok := it.First(); ok; ok = it.Next() {
		if r.rows == eraseRows || r.bytes >= eraseBytes {
			return bytes.Clone(it.Key()), nil
		}
		value, err := it.Value()
		r.rows, r.bytes = r.rows+1, r.bytes+len(value)
		var redacted []byte
		if err == nil && kind(it.Key()[0]) != kindRefused {
			redacted, err = redact(it.Key(), value, r.upTo)
		}
		if err != nil {
			return nil, err
		} else if redacted != nil || r.isRefusal(it.Key(), r.upTo) {
			r.keys = append(r.keys, bytes.Clone(it.Key()))
		}
	}
	return nil, nil
}

// redaction applies a step of the second stage. It counts even if a later erasure has taken that one's place,
// or an actor that is erased again and again would never have its rows purged.
func (a *appender) redaction(r *pb.Redaction) error {
	if r.Expires != nil {
		return a.expireBodies(r)
	}
	o, ok := a.owner(r.Actor)
	if !ok {
		return nil
	}
	var pending pb.Erasure
	if found, err := get(a.Read, o.key(kindErasure, nil, nil), &pending); !found || err != nil {
		return err
	}
	latest := pending.Position == r.Position
	if !latest && !r.Outlasts {
		return nil
	}
	for _, key := range r.Keys {
		if o.isRefusal(key, r.Position) {
			a.Write.Delete(key)
		}
		if len(key) == 0 || !slices.Contains(redactedKinds, kind(key[0])) || !o.all(kind(key[0])).Contains(key) {
			continue
		}
		if err := a.redactRow(key, r.Position); err != nil {
			return err
		}
	}
	if r.Last && latest {
		a.delete(o, kindErasure, nil, nil)
	}
	if r.Last {
		a.Purge(o.purgedSpans()...)
	}
	return nil
}

func (a *appender) redactRow(key []byte, upTo uint64) error {
	value, closer, err := a.Read.Get(key)
	if errors.Is(err, disk.ErrNotFound) {
		return nil // it has expired since the host saw it
	} else if err != nil {
		return err
	}
	defer closer.Close()
	redacted, err := redact(key, value, upTo)
	if redacted != nil {
		a.Write.Set(key, redacted)
	}
	return err
}
