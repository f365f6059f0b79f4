package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A forced recovery may lose turns that a watcher has seen, and give their positions to others. To go on from
// its position would then skip those. So a watcher also has the token of the turn before its next. One token
// never takes two turns at one position, so while the history has that token there, nothing before it has changed.
//
// A position that comes from a read has no token, and an EventSource sends none. Those say instead how many recoveries
// the shard had had when the position was given out. If it has had another since, the position may be lost, and is refused.
// A request that says neither counts as from before the first.

// anyRecoveries is the count of a position in the history as that now is.
const anyRecoveries = math.MaxUint32

// turnReader reads an actor's history, and finds out whether a recovery has taken back what its caller has seen.
type turnReader struct {
	Actors     Actors
	Browser    Browser
	Recoveries func(ident.Actor) uint32
	TokenFloor func() ident.Token
}

func (g turnReader) countRecoveries(a ident.Actor) uint32 {
	if g.Recoveries == nil {
		return 0
	}
	return g.Recoveries(a)
}

// recoveriesBefore is how many recoveries are known to have come before an actor's turn with that token.
// A dated token shows only whether it followed the latest.
func (g turnReader) recoveriesBefore(a ident.Actor, t ident.Token) uint32 {
	count := g.countRecoveries(a) // first, so that it is no later than the floor
	switch {
	case g.TokenFloor == nil || g.TokenFloor() == 0:
	case t >= g.TokenFloor():
		return count
	case t >= api.DatedTokens:
		return 0
	}
	return uint32(t / api.TokensPerRecovery)
}

// isEventSource reports whether a request is like a browser's, which sends back the last event's id and nothing else.
func isEventSource(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Accept"), "text/event-stream")
}

// eventID is for an event that leaves the watcher after that position. Other clients read it as a number.
func (w *watcher) eventID(last ident.Position) string {
	if w.recoveries == 0 || !isEventSource(w.x.r) {
		return fmt.Sprint(last)
	}
	return fmt.Sprintf("%d-%d", last, w.recoveries)
}

// recoveriesOf returns the count as of which a request's position is meant.
func (g turnReader) recoveriesOf(r *http.Request) (uint32, *api.Error) {
	text, bad := optionalHeader(r.Header, api.HeaderRecoveries)
	if bad != nil {
		return 0, bad
	}
	_, inID, _ := strings.Cut(r.Header.Get(api.HeaderLastEvent), "-")
	if text = cmp.Or(inID, text, r.URL.Query().Get("recoveries")); text == "" {
		return 0, nil
	}
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, invalid("the count of recoveries must be as a read or an event's id gave it, not %.40q", text)
	}
	return uint32(count), nil
}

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

// locate reads where the actor is, and fails if it may no longer have the watcher's last turn. A watcher that has
// no token gets that turn's, unless the turn is yet to come or has outlived the retention.
func (w *watcher) locate(ctx context.Context) (err error) {
	recoveries := w.countRecoveries(w.x.actor)
	if w.reached, err = w.Browser.Await(ctx, w.x.actor, 0); err != nil {
		return err
	}
	if w.next == 0 {
		w.next, w.recoveries = w.reached+1, anyRecoveries
	}
	last := w.next - 1
	var token ident.Token
	if w.reached < last && w.token != 0 {
		return w.errRewound()
	} else if w.reached >= last && last > 0 {
		if token, err = w.tokenAt(ctx, w.x.actor, last); err != nil {
			return err
		}
	}
	recoveries = max(recoveries, w.recoveriesBefore(w.x.actor, token)) // this node may not have heard yet
	byCount := (w.token == 0 || token == 0) && last > 0                // there are no two tokens to compare
	switch {
	case w.token != 0 && token != 0 && w.token != token:
		return w.errRewound()
	case byCount && max(w.recoveries, w.recoveriesBefore(w.x.actor, w.token)) < recoveries:
		return w.errMayBeRewound()
	case byCount && w.recoveries > recoveries && w.recoveries != anyRecoveries:
		return w.errUnknownRecovery(recoveries)
	}
	w.token, w.recoveries = cmp.Or(token, w.token), recoveries
	return nil
}

// tokenAt returns the token of the turn at a position, or zero if the history has none there.
func (g turnReader) tokenAt(ctx context.Context, a ident.Actor, p ident.Position) (ident.Token, error) {
	page, err := g.Actors.History(ctx, a, p, 1)
	if err != nil || len(page.Turns) == 0 || page.Turns[0].Position != p {
		return 0, err
	}
	return page.Turns[0].Token, nil
}

// historyAfter reads a page of a history, and fails if the turn before it, which had the given token, may have been lost,
// or if the page does not go on from that. An empty page is checked too, or its reader would take what it has for the whole.
func (g turnReader) historyAfter(ctx context.Context, a ident.Actor, last ident.Position, token ident.Token, limit int) (api.History, error) {
	page, err := g.Actors.History(ctx, a, last+1, limit)
	if err != nil || token == 0 || len(page.Turns) > 0 && page.Turns[0].Token == token && page.Turns[0].Position == last+1 {
		return page, err
	}
	now, err := g.tokenAt(ctx, a, last)
	kept, skips := now == token, len(page.Turns) > 0 && page.Turns[0].Position > last+1
	if err == nil && now == 0 { // it is lost, or has only outlived the retention
		var reached ident.Position
		reached, err = g.Browser.Await(ctx, a, 0)
		kept = reached >= last && g.countRecoveries(a) <= g.recoveriesBefore(a, token)
		if len(page.Turns) == 0 && err == nil && kept && reached > last { // they have gone too, or have only just come
			page, err = g.Actors.History(ctx, a, last+1, limit)
			skips = len(page.Turns) == 0 || page.Turns[0].Position > last+1
		}
	}
	if err != nil {
		return api.History{}, err
	} else if !kept {
		return api.History{}, api.Errorf(api.CodeExpired, "a forced recovery or a restore may have lost turn %d of %s, and earlier ones; read its history from the beginning", last, a)
	} else if skips {
		return api.History{}, api.Errorf(api.CodeExpired, "turn %d of %s has outlived the retention since the page before; begin another history for the turns that are left", last+1, a)
	}
	return page, nil
}

// afterARead is advice that holds for the clients and for plain HTTP.
const afterARead = "read the state and watch after that read, which takes its position and its count of recoveries"

func (w *watcher) errMayBeRewound() error {
	return api.Errorf(api.CodeExpired, "turn %d of %s may be from before a forced recovery or a restore, which gives positions out again; "+
		"name that turn's token, or "+afterARead+", or watch from 1", w.next-1, w.x.actor)
}

// errUnknownRecovery is no verdict: this node may be behind, or the position may be from a history that a restore has replaced.
func (w *watcher) errUnknownRecovery(known uint32) error {
	return api.Errorf(api.CodeUnavailable, "turn %d of %s is meant as of %d recoveries, and this node knows of %d; "+
		"try again, and if that lasts, "+afterARead, w.next-1, w.x.actor, w.recoveries, known)
}

// errRewound has no position, since nothing says where the two histories part.
func (w *watcher) errRewound() error {
	return api.Errorf(api.CodeExpired, "a forced recovery or a restore has lost turn %d of %s, at which this watch stood, and perhaps earlier ones; "+
		"their positions go to other turns, so "+afterARead+", or watch from 1", w.next-1, w.x.actor)
}
