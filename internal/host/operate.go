package host

import (
	"cmp"
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Unpark gives a parked message its turn now: a retry, or one that skips it. Like
// [Host.Send], it never blocks.
func (h *Host) Unpark(a ident.Actor, id string, skip bool, done func(api.Ack, error)) {
	if sh := h.shardOf(a.Slice()); sh != nil {
		sh.unpark(a, &order{id: id, skip: skip, byOperator: true}, done)
	} else {
		done(api.Ack{}, ErrNotHost)
	}
}

// Parked returns a parked message, with its body.
func (h *Host) Parked(ctx context.Context, a ident.Actor, id string) (api.Stuck, error) {
	var needsVerdict bool
	p, err := readFrom(ctx, h, a.Slice(), func(s *journal.Session) (*pb.Stuck, int, error) {
		p, err := s.ReadParked(ctx, a, id)
		if p != nil && err == nil {
			needsVerdict, err = s.NeedsVerdict(a, p)
		}
		return p, p.SizeVT(), err
	})
	if err != nil {
		return api.Stuck{}, err
	} else if p == nil {
		return api.Stuck{}, errNotParked(a, id)
	}
	return showStuck(journal.ParkedList, a, p, needsVerdict), nil
}

// List returns a page of a list, which ends no later than the shard that it begins in.
func (h *Host) List(ctx context.Context, l journal.List, from journal.Cursor) (items []api.Stuck, next journal.Cursor, err error) {
	items, err = readFrom(ctx, h, from.Slice(), func(s *journal.Session) (items []api.Stuck, size int, err error) {
		var page []journal.Listed
		page, next, err = s.ReadList(ctx, l, from, parkedPage)
		for _, item := range page {
			needsVerdict, err := s.NeedsVerdict(item.Actor, item.Stuck)
			if err != nil {
				return nil, 0, err
			}
			items, size = append(items, showStuck(l, item.Actor, item.Stuck, needsVerdict)), size+item.SizeVT()
		}
		return items, size, err
	})
	if err != nil {
		return nil, nil, err
	}
	return items, next, nil
}

const verdictLost = "this actor has gone back to when this message was parked, so a verdict on it may be lost, and no release applies it; " +
	"skip it or retry it, as you did if you had judged it; it was parked because "

func showStuck(l journal.List, a ident.Actor, p *pb.Stuck, needsVerdict bool) api.Stuck {
	t := showTurn(0, p.Record)
	s := api.Stuck{
		Actor: a.String(), Message: t.Message, From: t.From, Timer: t.Timer, Body: t.Body, Result: t.Result,
		Reason: t.Reason, Node: t.Node, TimeMs: t.TimeMs, Tries: int(p.Tries), Crash: p.Crash,
		Doubt: cmp.Or(doubts[p.Doubt].kind, kindOfCallDoubt(p)),
	}
	if needsVerdict {
		s.Doubt, s.Reason = api.NeedsVerdict, verdictLost+s.Reason
	}
	if l == journal.ParkedList {
		s.ID = idOf(p)
	} else {
		s.Position = ident.Position(p.Number)
	}
	return s
}
