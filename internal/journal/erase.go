package journal

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// An actor is erased in three stages, since it may have more turns than one entry could rewrite.
//
//  1. One turn deletes its state, collections, timers and parked mail, and writes a row of kindErasure with its
//     own position. From then on readers redact the turns, receipts and refusals up to that position.
//  2. Whoever hosts the shard has those rows themselves redacted, a few in each entry, and
//     then the row of kindErasure deleted. A new host finds that row, and begins again.
//  3. With that last entry each replica asks its disk to purge the actor's spans, since
//     the store keeps a replaced row until it happens to compact it.
//
// As a turn, an erasure has a place in the feed and among a watcher's turns, and a receipt that keeps a retry from erasing later ones.
//
// A reader must look for the erasure before it reads the turns. If it finds none, either there
// was none as the read began, or the rows that it goes on to read are redacted already.
//
// A pending call goes on, since its service may have acted. But its sequel was written for a state that is gone, and would bring
// some of that back. So the sequel becomes [api.EraseMessage], whose turn is skipped, and has the call's request purged.
//
// The skip of mail that may repeat erased mail comes with Erased set, and has its parked copy purged likewise.

// erase adds to a turn the note of an end and the first stage, where they are due. It comes before all else that the turn writes, which may replace its rows.
func (d *Draft) erase(t *Turn) error {
	d.noteEnd(t)
	upTo := uint64(t.Position)
	var err error
	switch {
	case t.Output.Erases:
		d.noteErasure(upTo)
		var all bool
		if all, err = d.dropPending(t.timerName(), t.Record.From); !all {
			d.size += limits.Change // for the rest, so that the turn is too large
		}
	case t.Record.Message == api.EraseMessage, t.Record.Erased: // a call has ended or mail is skipped, and the turns since its actor's erasure stay
		upTo, err = d.actor.erasedUpTo()
	default:
		return nil
	}
	d.redactUpTo(upTo)
	return err
}

// redactUpTo has readers redact the actor's turns up to a position, and asks for the second stage.
func (d *Draft) redactUpTo(position uint64) {
	d.put(kindErasure, "", &pb.Erasure{Position: position})
	d.erases = true
}

// history is the turn's row in the history.
func (d *Draft) history(t *Turn) []byte {
	r := t.Record
	if r.Outcome == pb.Outcome_REFUSED {
		r.Redone = t.MailScope.GetRedone() // which no scope has before cluster version 14
	}
	if d.erases {
		r = proto.CloneOf(r)
		redactRecord(r)
		r.Erases = t.Output.Erases
		if t.Record.Erased { // by which a scan traces the skip
			r.Root = t.Record.Root
		}
	}
	return d.forHistory(r)
}

// noteErasure is what an erasure's commit must set off before it is answered.
func (s *Maintenance) noteErasure(error) {
	s.forget()
	wake.Up(s.erased)
}

// DropSomePending makes way for the erasure of an actor that has more timers, calls and parked mail than one turn can change.
func DropSomePending(d *Draft) error {
	_, err := d.dropPending("", "")
	return err
}

// dropPending deletes timers and parked mail, and the sequels of calls. It writes about as much as a handler may, and reports whether that was all.
// It leaves the timer that has fired for this turn, which deletes that itself. If the turn is of mail, from is its sender.
func (d *Draft) dropPending(fired, from string) (all bool, err error) {
	const rowBytes = 64
	budget := limits.Output
	dropParked := func(name string) (int, error) { return d.dropParked(name, from) }
	for _, rows := range []struct {
		kind kind
		drop func(name string) (wrote int, err error)
	}{{kindParked, dropParked}, {kindTimer, d.dropTimer}} {
		for name, err := range d.actor.namesOf(rows.kind) {
			if err != nil {
				return false, err
			} else if rows.kind == kindTimer && name == fired {
				continue
			} else if budget < 0 {
				return false, nil
			} else if wrote, err := rows.drop(name); err != nil {
				return false, err
			} else if wrote > 0 {
				budget -= wrote + rowBytes
			}
		}
	}
	return true, nil
}

// namesOf yields, in order, the rows of a kind that the actor may have. It reads only a few at a time.
func (a *Actor) namesOf(k kind) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		unsaved := a.unsaved.names(k) // first, since they leave it only for the disk
		slices.Sort(unsaved)
		rest := a.all(k)
		for prefix := len(rest.Start); rest.Start != nil; {
			var names []string
			among := len(unsaved)
			if err := a.s.checked(a.s.walk(rest, func(it *disk.Iterator) error {
				ok := it.First()
				for ; ok && len(names) < eraseRows; ok = it.Next() {
					names = append(names, string(it.Key()[prefix:]))
				}
				if rest.Start = nil; ok {
					rest.Start = slices.Clone(it.Key())
					among, _ = slices.BinarySearch(unsaved, string(rest.Start[prefix:]))
				}
				return nil
			})); err != nil {
				yield("", err)
				return
			}
			names, unsaved = append(names, unsaved[:among]...), unsaved[among:]
			slices.Sort(names)
			for _, name := range slices.Compact(names) {
				if !yield(name, nil) {
					return
				}
			}
		}
	}
}

// dropParked consumes parked mail, so that its sender does not deliver it again. Of a timer it empties only the copy.
func (d *Draft) dropParked(name, from string) (wrote int, err error) {
	p := new(pb.Stuck)
	if found, err := d.actor.readParked(name, p); !found || err != nil || p.Record.GetErased() {
		return 0, err
	}
	r := p.Record
	if barsErasure(p) && r.From != from { // the turn's own sender can have parked only the turn's own message
		return 0, errErasureWaits
	} else if r.From != "" {
		return len(name) + len(r.From), d.receive(Piece{Number: p.Number, Cause: p.Cause, Record: r, Scope: p.Scope}, 0, true)
	}
	if redactRecord(r); p.Crash != "" {
		p.Crash = "erased"
	}
	r.Message = api.EraseMessage
	d.put(kindParked, name, p)
	return len(name) + p.SizeVT(), nil
}

func (d *Draft) dropTimer(name string) (wrote int, err error) {
	old, err := d.actor.Timer(name)
	if old == nil || old.Message == api.EraseMessage {
		return 0, err
	} else if old.Service == "" {
		return len(name), d.deleteTimer(name, old)
	}
	call := proto.CloneOf(old)
	if dropSequel(call); call.BulkApart {
		d.putBulk(name, call)
	}
	if old.Parked && !call.Parked {
		d.unparked = append(d.unparked, ListingsOf(call)...)
	}
	return len(name) + len(call.Request), d.replaceTimer(name, old, call)
}

// dropSequel leaves of a call only what its service must still be sent.
func dropSequel(call *pb.Timer) {
	call.Message, call.Body = api.EraseMessage, nil
	if call.Result != nil {
		call.Parked = false // its sequel was, and now needs no handler
	}
	for _, result := range []*pb.Result{call.Result, call.Call.GetStop()} {
		if result != nil && app.Ending(result.Ending) != app.Unanswered { // whose data is the runtime's own
			result.Data = nil
		}
	}
}

// Unparked lists the sequels that an erasure has made due. The host must expect them once the draft is saved.
func (d *Draft) Unparked() []Listing { return d.unparked }

// clear is for an erasure, since the tail has turns as they were appended.
func (t *feedTail) clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(len(t.runs))
}
