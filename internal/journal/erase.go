package journal

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// An actor is erased in three stages, since it may have more turns than one entry could rewrite.
//
//  1. One aside deletes its state, collections and timers, and writes a row of kindErasure with
//     its position. From then on readers redact the turns and receipts up to that position.
//  2. Whoever hosts the shard has those rows themselves redacted, a few in each entry, and
//     then the row of kindErasure deleted. A new host finds that row, and begins again.
//  3. With that last entry each replica asks its disk to purge the actor's spans, since
//     the store keeps a replaced row until it happens to compact it.
//
// A reader must look for the erasure before it reads the turns. If it finds none, either there
// was none as the read began, or the rows that it goes on to read are redacted already.

// One entry of an erasure takes only so many rows, or bytes in them, since the shard's turns wait meanwhile.
const eraseRows, eraseBytes = 256, 4 << 20

// Erase removes the actor's state, collections and timers, and the bodies, replies and reasons of
// its past turns, from every answer. Its position, its ids and the mail that it has sent all stay.
//
// It returns once that is committed. After an error, the Actor must not be used again. Some
// of its timers may then be gone, and the erasure may or may not have taken place.
func (a *Actor) Erase(ctx context.Context) error {
	if a.s.commit(ctx, func(*pb.Entry) {}) == nil { // so that the disk has all of the actor's rows
		return ErrEnded
	}
	for done := false; !done; {
		draft, err := a.PrepareAside(func(d *Draft) (err error) {
			done, err = d.erase()
			return err
		})
		if err != nil {
			return err
		}
		saved := make(chan error, 1)
		draft.Append(func(err error) {
			saved <- err
			wake.Up(a.s.erased)
		})
		select {
		case err = <-saved:
		case <-ctx.Done():
			err = ErrEnded
		}
		if err != nil {
			return err
		}
	}
	a.erased = &pb.Erasure{Position: uint64(a.position)}
	return nil
}

// erase takes a step. The state goes only in the last, so no timer fires on an empty one.
func (d *Draft) erase() (done bool, err error) {
	a := d.actor
	timers, refusals, err := a.listedRows()
	if err != nil {
		return false, err
	}
	for _, name := range timers {
		if _, err := d.cancelTimer(name); err != nil {
			return false, err
		}
	}
	for _, key := range refusals {
		d.write(kindRefused, key[sliceKeyLen:sliceKeyLen+4], be64(lastNumber(key)), nil, true)
	}
	if len(timers) == eraseRows || len(refusals) == eraseRows {
		return false, nil
	}
	d.turn.KeepsState, d.state = false, app.State{}
	d.put(kindErasure, "", &pb.Erasure{Position: uint64(a.position)})
	return true, errors.Join(d.changeItems(&app.Output{Ends: true}), d.setIndexed(nil))
}

// listedRows finds some of the actor's timers and refusals, which no span of its own holds all of.
func (a *Actor) listedRows() (timers []string, refusals [][]byte, err error) {
	own := a.all(kindTimer)
	timersErr := a.s.walk(own, func(it *disk.Iterator) error {
		for ok := it.First(); ok && len(timers) < eraseRows; ok = it.Next() {
			timers = append(timers, string(it.Key()[len(own.Start):]))
		}
		return nil
	})
	refusalsErr := a.s.walk(sliceSpan(kindRefused, a.slice), func(it *disk.Iterator) error {
		for ok := it.First(); ok && len(refusals) < eraseRows; ok = it.Next() {
			if address, _, _ := cutText(it.Key()[min(sliceKeyLen+4, len(it.Key())):]); address == a.address {
				refusals = append(refusals, bytes.Clone(it.Key()))
			}
		}
		return nil
	})
	return timers, refusals, a.s.checked(errors.Join(timersErr, refusalsErr))
}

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

// erasures lists the unfinished ones in some slices, by address.
func (s *Session) erasures(r ident.Range) (map[string]ident.Position, error) {
	found := map[string]ident.Position{}
	return found, walk(s.DB, span(kindErasure, r), func(it *disk.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			var e pb.Erasure
			if err := current(it, &e); err != nil {
				return err
			}
			actor, _, whole := cutActor(it.Key()[sliceKeyLen:])
			if !whole {
				return malformed(it.Key())
			}
			found[actor.String()] = ident.Position(e.Position)
		}
		return nil
	})
}

// redactRecord takes out of a turn what its actor was told, and what it said.
func redactRecord(r *pb.Record) {
	r.Body, r.Reason, r.Root, r.Way, r.Erased = nil, "", nil, 0, true
	if r.Result != nil {
		r.Result.Data = nil
	}
}

// redact returns the new value for a row of history or a receipt, or nil if it is to stay as it is.
func redact(key, value []byte, upTo uint64) ([]byte, error) {
	if historyRing.has(kind(key[0])) {
		var r pb.Record
		if err := decode(key, value, &r); err != nil || r.Erased || lastNumber(key) > upTo {
			return nil, err
		}
		redactRecord(&r)
		return codec.Encode(&r), nil
	}
	var r pb.Receipt
	if err := decode(key, value, &r); err != nil || len(r.Reply) == 0 || r.Position > upTo {
		return nil, err
	}
	r.Reply = nil
	return codec.Encode(&r), nil
}

// redactedKinds have the rows that an erasure rewrites.
var redactedKinds = slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return k != kindReceipt && k < kindHistory })

// finishErasures is the second stage. It fails only if the session is over.
func (s *Session) finishErasures() error {
	if err := s.checked(nil); err != nil {
		return err
	}
	pending, err := s.erasures(s.desc.Range)
	if err := s.checked(err); err != nil {
		return err
	}
	for _, address := range slices.Sorted(maps.Keys(pending)) {
		actor, _ := ident.ParseActor(address)
		if err := s.finishErasure(ownerOf(actor), uint64(pending[address])); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) finishErasure(o owner, upTo uint64) error {
	commit := func(r *pb.Redaction) error {
		r.Actor, r.Position = o.address, upTo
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
	for _, k := range redactedKinds {
		for rest := o.all(k); rest.Start != nil; s.Queue.Yield() { // each step is background work
			keys, err := s.unredacted(&rest, upTo)
			if err == nil && len(keys) > 0 {
				err = commit(&pb.Redaction{Keys: keys})
			}
			if err != nil {
				return err
			}
		}
	}
	return commit(&pb.Redaction{Last: true})
}

// unredacted looks at the first rows of a span, and lists those that need redacting.
// It moves the span's start past them, or makes it nil if there are no more.
func (s *Session) unredacted(rest *disk.Span, upTo uint64) (keys [][]byte, err error) {
	var next []byte
	err = s.walk(*rest, func(it *disk.Iterator) error {
		for ok, rows, size := it.First(), 0, 0; ok; ok, rows = it.Next(), rows+1 {
			if rows == eraseRows || size >= eraseBytes {
				next = bytes.Clone(it.Key())
				break
			}
			value, err := it.Value()
			if err != nil {
				return err
			}
			size += len(value)
			if redacted, err := redact(it.Key(), value, upTo); err != nil {
				return err
			} else if redacted != nil {
				keys = append(keys, bytes.Clone(it.Key()))
			}
		}
		return nil
	})
	rest.Start = next
	return keys, s.checked(err)
}

// redaction applies a step of the second stage, unless a later erasure has taken that one's place.
func (a *appender) redaction(r *pb.Redaction) error {
	o, ok := a.owner(r.Actor)
	if !ok {
		return nil
	}
	var pending pb.Erasure
	if found, err := get(a.Read, o.key(kindErasure, nil, nil), &pending); !found || err != nil || pending.Position != r.Position {
		return err
	}
	for _, key := range r.Keys {
		if len(key) == 0 || !slices.Contains(redactedKinds, kind(key[0])) || !o.all(kind(key[0])).Contains(key) {
			continue
		}
		if err := a.redactRow(key, r.Position); err != nil {
			return err
		}
	}
	if r.Last {
		a.delete(o, kindErasure, nil, nil)
		for _, k := range slices.Concat(redactedKinds, []kind{kindHead, kindSent, kindTimer, kindParked, kindItem}) {
			a.Purge(o.all(k))
		}
		a.Purge(sliceSpan(kindOutbox, o.slice), sliceSpan(kindRefused, o.slice), sliceSpan(kindIndex, o.slice)) // these are not in the order of actors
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
