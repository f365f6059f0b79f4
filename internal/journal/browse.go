package journal

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	// listSteps bounds the rows that one page of actors looks at, found or not.
	listSteps  = 20_000
	maxPending = 100 // timers, and pieces of mail
)

// Browser answers what clients and operators ask about a shard's rows, beyond an actor's state.
type Browser struct{ *Reader }

// Actors reads a page of the shard's actors that have state, and whose addresses begin like one, if they
// are [api.Visible]. It says where the next begins.
//
// There is no index by type, which every new actor would have to pay for. But a
// slice's heads sort by the length of the address and then by the address, so a
// type has one run of them for each length, and seeks skip the rest.
func (s *Browser) Actors(ctx context.Context, like ident.Actor, from Cursor, limit int) (page []api.ListedActor, next Cursor, err error) {
	next = CursorAt(s.desc.Range.End)
	var prefixes [][]byte
	for _, like.Key = range api.Visible(ctx).Under(like.Key) {
		prefixes = append(prefixes, []byte(like.String()))
	}
	list := func(it *disk.Iterator) error {
		for ok, steps := it.SeekGE(append([]byte{byte(kindHead)}, from...)), 0; ok; steps++ {
			key := it.Key()
			_, n := binary.Uvarint(key[min(sliceKeyLen, len(key)):])
			if n <= 0 {
				return malformed(key)
			}
			run, address := key[:sliceKeyLen+n:sliceKeyLen+n], key[sliceKeyLen+n:]
			at := slices.IndexFunc(prefixes, func(p []byte) bool { return bytes.HasPrefix(address, p) || bytes.Compare(address, p) < 0 })
			ours, onward := at >= 0 && bytes.HasPrefix(address, prefixes[at]), key
			if !ours && at >= 0 {
				onward = append(run, prefixes[at]...)
			} else if !ours {
				onward = append(run, app.AfterKeys...)
			}
			switch {
			case len(page) == limit || steps == listSteps:
				next = bytes.Clone(onward[1:]) // never a key that is not listed, which the caller may have no right to see
				return nil
			case ours:
				var head pb.Head
				if err := current(it, &head); err != nil {
					return err
				}
				if head.StateVersion != 0 {
					page = append(page, api.ListedActor{Key: string(address[len(like.Type)+1:]), Position: ident.Position(head.Position)})
				}
				ok = it.NextPrefix() // past a busy head's old versions in one step
			default:
				ok = it.SeekGE(onward)
			}
		}
		return nil
	}
	err = s.read(ctx, func() error { return walk(s.DB, span(kindHead, s.desc.Range), list) })
	return page, next, err
}

// Pending reads an actor's first timers, by name, and the first of its outbox. A
// call's due time is an age; see [Agenda].
func (s *Browser) Pending(ctx context.Context, a ident.Actor) (api.Pending, error) {
	p := api.Pending{Timers: []api.PendingTimer{}, Outbox: []api.PendingMail{}}
	timers := ownerOf(a).all(kindTimer)
	listTimers := func(it *disk.Iterator) error {
		for p.MoreTimers = it.First(); p.MoreTimers && len(p.Timers) < maxPending; p.MoreTimers = it.Next() {
			var t pb.Timer
			if err := current(it, &t); err != nil {
				return err
			}
			shown := api.PendingTimer{
				Name: string(it.Key()[len(timers.Start):]), Message: t.Message, DueMs: t.DueMs, EveryMs: t.EveryMs,
				Service: t.Service, Attempts: int(t.Attempts), Parked: t.Parked,
				Call: t.Call.GetName(), LastError: t.Call.GetLastError(), Held: IsCall(&t) && s.Hold().Held,
			}
			if shown.Exchange = app.ExchangeOf(shown.Name); shown.Exchange != "" {
				shown.Name = ""
			}
			p.Timers = append(p.Timers, shown)
		}
		return nil
	}
	listMail := func(it *disk.Iterator) error {
		return eachTopic(it, func(topic Topic, _ ident.Slice) error {
			own := SenderOutbox(Route{From: a, Topic: topic}).span.Start
			for ok := it.SeekGE(own); ok && bytes.HasPrefix(it.Key(), own); ok = it.Next() {
				if p.MoreOutbox = len(p.Outbox) == maxPending; p.MoreOutbox {
					break
				}
				var m pb.Mail
				if err := current(it, &m); err != nil {
					return err
				}
				to, _, _ := cutText(it.Key()[len(own):])
				p.Outbox = append(p.Outbox, api.PendingMail{To: to, Number: m.Number, Message: m.Message, Exchange: m.Exchange})
			}
			return nil
		})
	}
	err := s.read(ctx, func() error {
		if err := walk(s.DB, timers, listTimers); err != nil {
			return err
		}
		return walk(s.DB, sliceSpan(kindOutbox, a.Slice()), listMail)
	})
	return p, err
}
