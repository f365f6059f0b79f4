package journal

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// fewItems is how many rows an ending actor deletes one by one. Beyond that it
// deletes their span, which takes no longer for a million but slows every read
// of the store a little until it is compacted away.
const fewItems = 256

// unsavedItems is what an actor's appended turns have done to the rows of its
// collections. Unlike the session's other unsaved rows, these must be in order.
// They too leave only after they reach the disk, so a reader that looks here
// first and there second misses nothing.
type unsavedItems struct {
	mu      sync.Mutex // against the commit, and a handler that was abandoned
	changes app.Overlay
	drops   int   // turns that delete all rows; until they are saved, the disk's do not count
	gaps    *gaps // nil until the first scan
}

// items is the actor's rows as of its last turn. The argument is for [savedItems], and only a scan needs it.
func (a *Actor) items(costlyUpTo *string) app.Rows {
	u := &a.unsavedItems
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.drops > 0 {
		return u.changes.Over(nil)
	}
	return u.changes.Over(savedItems{a.s.Reader, a.owner, costlyUpTo})
}

// Get implements [app.Rows].
func (a *Actor) Get(name string) ([]byte, error) { return a.items(nil).Get(name) }

// Scan implements [app.Rows].
func (a *Actor) Scan(from, to string, visit func(app.Row) bool) error {
	u := &a.unsavedItems
	u.mu.Lock()
	if u.gaps == nil {
		u.gaps = new(gaps)
	}
	turns := u.gaps.turns
	u.mu.Unlock()
	var (
		after      = from // no row lies between this and the next that is visited
		costlyUpTo string // to get this far takes many steps, or a gap that is known
		found      []finding
		rows, more = a.items(&costlyUpTo), true
	)
	reach := func(name string) {
		if costly := after < costlyUpTo; costly || after == from {
			found = append(found, finding{gap{after, name}, costly})
		}
		after = name + "\x00"
	}
	for at := from; more && at < to; {
		u.mu.Lock()
		start, end := u.gaps.stretch(at, to)
		u.mu.Unlock()
		if start > at {
			costlyUpTo = start
		}
		if err := rows.Scan(start, end, func(r app.Row) bool {
			reach(r.Name)
			more = visit(r)
			return more
		}); err != nil {
			return err
		}
		at = end
	}
	if more {
		reach(to)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, g := range found {
		u.gaps.add(g, turns)
	}
	return nil
}

// bytes is the memory that stays once all is saved.
func (u *unsavedItems) bytes() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.gaps.bytes()
}

// savedItems is an actor's rows on the disk. Each read first makes sure of the
// session, because a handler that overran may have outlived the disk itself.
type savedItems struct {
	s *Reader
	owner
	costlyUpTo *string // a scan sets it to the name that it has just reached, if that took [manySteps]
}

func (r savedItems) Get(name string) ([]byte, error) {
	if err := r.s.checked(nil); err != nil {
		return nil, err
	}
	value, closer, err := r.s.DB.Get(r.key(kindItem, nil, []byte(name)))
	if err == nil {
		defer closer.Close()
		value, err = r.s.joinedCopy(r.slice, value)
	} else if errors.Is(err, disk.ErrNotFound) {
		err = nil
	}
	return value, r.s.checked(err)
}

func (r savedItems) Scan(from, to string, visit func(app.Row) bool) error {
	if err := r.s.checked(nil); err != nil || from >= to {
		return err
	}
	rows := replication.Span{Start: r.key(kindItem, nil, []byte(from)), End: r.key(kindItem, nil, []byte(to))}
	nameAt := len(rows.Start) - len(from)
	return r.s.checked(walk(r.s.DB, rows, func(it *disk.Iterator) error {
		steps := 0
		reach := func(name string) {
			before := steps
			if steps = it.Steps(); steps-before >= manySteps {
				*r.costlyUpTo = name
			}
		}
		// Next would step through every old version of a row that is often written.
		for ok := it.First(); ok; ok = it.NextPrefix() {
			name := string(it.Key()[nameAt:])
			reach(name)
			value, err := it.Value()
			if err == nil {
				value, err = r.s.joinedCopy(r.slice, value)
			}
			if err != nil || !visit(app.Row{Name: name, Value: value}) {
				return err
			}
		}
		reach(to)
		return nil
	}))
}

// changeItems writes what the turn did to the actor's collections.
func (d *Draft) changeItems(out *app.Output) error {
	d.items = out.Rows
	if out.Ends {
		err := d.actor.Scan("", app.AfterKeys, func(r app.Row) bool {
			d.items = append(d.items, &app.Row{Name: r.Name})
			return len(d.items) <= fewItems
		})
		if err != nil {
			return err
		}
		if d.turn.DropsItems = len(d.items) > fewItems; d.turn.DropsItems {
			d.items = nil
		}
	}
	for _, r := range d.items {
		d.write(kindItem, nil, []byte(r.Name), r.Value, r.Value == nil)
	}
	return nil
}

// remember shows a turn's changes to later turns. It returns done, with whatever
// must be forgotten once the turn is settled.
func (u *unsavedItems) remember(changes []*app.Row, drop bool) (settled func(error)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if drop {
		u.changes, u.drops = app.Overlay{}, u.drops+1
	}
	u.gaps.fill(changes)
	for _, r := range changes {
		u.changes.Set(r)
	}
	return func(error) { u.forget(changes, drop) }
}

func (u *unsavedItems) forget(changes []*app.Row, drop bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if drop {
		u.drops--
	}
	for _, r := range changes {
		u.changes.Forget(r)
	}
}

// Items reads a page of a collection, after a key. One iterator reads the
// position, the length and the items, so all three are as of the same turn.
func (s *Browser) Items(ctx context.Context, a ident.Actor, collection, after string, limit int) (api.Items, error) {
	o, page := ownerOf(a), api.Items{Items: []api.Item{}}
	headKey, lengthKey := o.key(kindHead, nil, nil), o.key(kindItem, nil, []byte(app.LengthRow(collection)))
	prefix := o.key(kindItem, nil, []byte(app.ItemRow(collection, "")))
	read := func(it *disk.Iterator) error {
		var head pb.Head
		if !it.First() || !bytes.Equal(it.Key(), headKey) {
			return nil
		} else if err := current(it, &head); err != nil {
			return err
		}
		page.Position = ident.Position(head.Position)
		if !it.SeekGE(lengthKey) || !bytes.Equal(it.Key(), lengthKey) {
			return nil
		}
		value, err := it.Value()
		if err != nil {
			return err
		} else if page.Length, err = app.Length(value); err != nil {
			return malformed(lengthKey)
		}
		size := 0
		for ok := it.SeekGE(slices.Concat(prefix, []byte(after), []byte{0})); ok && bytes.HasPrefix(it.Key(), prefix); ok = it.NextPrefix() {
			if n := len(page.Items); n > 0 && (n >= limit || size >= limits.ItemsFull) {
				page.Next = page.Items[n-1].Key
				break
			}
			if value, err = it.Value(); err != nil {
				return err
			} else if value, err = s.joinedCopy(o.slice, value); err != nil {
				return err
			}
			page.Items = append(page.Items, api.Item{Key: string(it.Key()[len(prefix):]), Value: value})
			size += len(value)
		}
		return nil
	}
	err := s.read(ctx, func() error { return walk(s.DB, replication.Span{Start: headKey, End: o.all(kindItem).End}, read) })
	return page, err
}
