package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/ident"
)

// A forced recovery may lose turns that a watcher has seen, and give their positions to others. To go on from
// its position would then skip those. So a watcher also has the token of the turn before its next. One token
// never takes two turns at one position, so while the history has that token there, nothing before it has changed.
//
// A position that comes from a read has no token, and an EventSource sends none. Those say instead how many recoveries
// the shard had had when the position was given out. If it has had another since, the position may be lost, and is refused.

// anyRecoveries is the count of a request that names none. Its position is one of the history as that now is.
const anyRecoveries = math.MaxUint32

// countedIDsVersion is the cluster version from which an event's id may have that count.
const countedIDsVersion = 8

func (g *Gateway) countRecoveries(a ident.Actor) uint32 {
	if g.Recoveries == nil {
		return 0
	}
	return g.Recoveries(a)
}

// recoveriesBefore is how many recoveries came before the turn with that token.
func recoveriesBefore(t ident.Token) uint32 { return uint32(t / api.TokensPerRecovery) }

// isEventSource reports whether a request is like a browser's, which sends back the last event's id and nothing else. None counts as
// one while the cluster may have nodes of earlier releases, which refuse an id with a count, and give ids without.
func (g *Gateway) isEventSource(r *http.Request) bool {
	return (g.ClusterVersion == nil || g.ClusterVersion() >= countedIDsVersion) && strings.Contains(r.Header.Get("Accept"), "text/event-stream")
}

// eventID is for an event that leaves the watcher after that position. Other clients read it as a number.
func (w *watcher) eventID(last ident.Position) string {
	if w.recoveries == 0 || !w.isEventSource(w.x.r) {
		return fmt.Sprint(last)
	}
	return fmt.Sprintf("%d-%d", last, w.recoveries)
}

// recoveriesOf returns the count as of which a request's position is meant.
func (g *Gateway) recoveriesOf(r *http.Request) (uint32, *api.Error) {
	text, bad := optionalHeader(r.Header, api.HeaderRecoveries)
	if bad != nil {
		return 0, bad
	}
	if id := r.Header.Get(api.HeaderLastEvent); id == "" {
		text = cmp.Or(text, r.URL.Query().Get("recoveries"))
	} else if _, count, ok := strings.Cut(id, "-"); ok || g.isEventSource(r) {
		text = cmp.Or(count, text, "0")
	}
	if text == "" {
		return anyRecoveries, nil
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
		page, err := w.Actors.History(ctx, w.x.actor, last, 1)
		if err != nil {
			return err
		}
		if len(page.Turns) > 0 && page.Turns[0].Position == last {
			token = page.Turns[0].Token
		}
	}
	recoveries = max(recoveries, recoveriesBefore(token)) // this node may not have heard yet
	switch {
	case w.token != 0 && token != 0 && w.token != token:
		return w.errRewound()
	case (w.token == 0 || token == 0) && last > 0 && max(w.recoveries, recoveriesBefore(w.token)) < recoveries: // with no two tokens to compare
		return w.errMayBeRewound()
	}
	w.token, w.recoveries = cmp.Or(token, w.token), recoveries
	return nil
}

func (w *watcher) errMayBeRewound() error {
	return api.Errorf(api.CodeExpired, "turn %d of %s may be from before a forced recovery or a restore, which gives positions out again; "+
		"name that turn's token, or read the state and watch from its position on, or watch from 1", w.next-1, w.x.actor)
}

// errRewound has no position, since nothing says where the two histories part.
func (w *watcher) errRewound() error {
	return api.Errorf(api.CodeExpired, "a forced recovery or a restore has lost turn %d of %s, at which this watch stood, and perhaps earlier ones; "+
		"their positions go to other turns, so read the state and watch from its position on, or watch from 1", w.next-1, w.x.actor)
}
