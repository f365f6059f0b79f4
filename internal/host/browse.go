package host

import (
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Actors returns a page of the actors whose addresses begin like one. It ends no later than the shard
// that it begins in.
func (h *Host) Actors(ctx context.Context, like ident.Actor, from journal.Cursor, limit int) (page []api.ListedActor, next journal.Cursor, err error) {
	page, err = readFrom(ctx, h, from.Slice(), func(s *journal.Session) (page []api.ListedActor, size int, err error) {
		page, next, err = s.Actors(ctx, like, from, limit)
		for _, a := range page {
			size += len(a.Key)
		}
		return page, size, err
	})
	return page, next, err
}

// Pending returns an actor's timers, outbox and parked mail.
func (h *Host) Pending(ctx context.Context, a ident.Actor) (api.Pending, error) {
	return readFrom(ctx, h, a.Slice(), func(s *journal.Session) (api.Pending, int, error) {
		pending, err := s.Pending(ctx, a)
		for i, t := range pending.Timers {
			if t.Service != "" {
				pending.Timers[i].DueMs = h.dateOfAge(s, t.DueMs)
				pending.Timers[i].Held = t.Held || h.holdOf(s, t.Service).Held
			}
		}
		if err == nil {
			pending.Parked, err = parkedMail(s, a)
		}
		return pending, (len(pending.Timers) + len(pending.Outbox) + len(pending.Parked)) * limits.Key, err
	})
}

func parkedMail(s *journal.Session, a ident.Actor) (mail []api.ParkedMail, err error) {
	page, _, err := s.ParkedOf(a, "", 100)
	for _, p := range page {
		if from := p.Record.From; from != "" && len(p.Timer) == 0 {
			mail = append(mail, api.ParkedMail{ID: journal.IDOf(p), From: from, Number: p.Number, Message: p.Record.Message})
		}
	}
	return mail, err
}

// Items returns a page of one of an actor's collections.
func (h *Host) Items(ctx context.Context, a ident.Actor, collection, after string, limit int) (api.Items, error) {
	page, err := readFrom(ctx, h, a.Slice(), func(s *journal.Session) (page api.Items, size int, err error) {
		page, err = s.Items(ctx, a, collection, after, limit)
		for _, item := range page.Items {
			size += len(item.Key) + len(item.Value)
		}
		return page, size, err
	})
	typ := h.Types[a.Type]
	if err != nil || len(page.Items) == 0 {
		return page, err
	} else if typ == nil || typ.Collections[collection] == nil {
		return api.Items{}, h.errOutdated(a, fmt.Errorf("it has no collection %q: %w", collection, app.ErrNewer))
	}
	call := &invoke.Call{
		Code:  invoke.Code{Role: invoke.ViewItems, Name: typ.Name, Part: collection},
		Input: app.Input{Actor: a},
	}
	for _, item := range page.Items {
		call.Items = append(call.Items, app.Row{Name: item.Key, Value: item.Value})
	}
	shown, err := h.view(call, "items")
	for i, value := range shown.Items {
		page.Items[i].Value = value
	}
	if n := len(shown.Items); n > 0 && n < len(page.Items) {
		page.Items, page.Next = page.Items[:n], page.Items[n-1].Key
	}
	return page, err
}
