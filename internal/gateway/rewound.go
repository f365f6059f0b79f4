package gateway

import (
	"context"
	"net/http"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/ident"
)

// A forced recovery may lose turns that a watcher has seen, and give their positions to others. To go on from
// its position would then skip those. So a watcher also has the token of the turn before its next. One token
// never takes two turns at one position, so while the history has that token there, nothing before it has changed.

func lastTokenOf(h http.Header) (ident.Token, *api.Error) {
	text, bad := optionalHeader(h, api.HeaderLastToken)
	if text == "" {
		return 0, bad
	}
	token, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, invalid("%s must be the token of the last turn seen, not %.40q", api.HeaderLastToken, text)
	}
	return ident.Token(token), nil
}

// locate reads where the actor is, and fails if it no longer has the watcher's last turn. A watcher that has
// no token gets that turn's, unless the turn is yet to come or has outlived the retention.
func (w *watcher) locate(ctx context.Context) (err error) {
	if w.reached, err = w.Browser.Await(ctx, w.x.actor, 0); err != nil {
		return err
	}
	if w.next == 0 {
		w.next = w.reached + 1
	}
	last := w.next - 1
	if w.reached < last && w.token != 0 {
		return w.errRewound()
	} else if w.reached < last || last == 0 {
		return nil
	}
	page, err := w.Actors.History(ctx, w.x.actor, last, 1)
	if err != nil || len(page.Turns) == 0 || page.Turns[0].Position != last {
		return err
	}
	if w.token != 0 && w.token != page.Turns[0].Token {
		return w.errRewound()
	}
	w.token = page.Turns[0].Token
	return nil
}

// errRewound has no position, since nothing says where the two histories part.
func (w *watcher) errRewound() error {
	return api.Errorf(api.CodeExpired, "a forced recovery or a restore has lost turn %d of %s, at which this watch stood, and perhaps earlier ones; "+
		"their positions go to other turns, so read the state and watch from its position on, or watch from 1", w.next-1, w.x.actor)
}
