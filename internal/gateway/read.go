package gateway

import (
	"net/url"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

const (
	turnCost = 256 // a turn apart from what its sender and its handler chose
	// maxHistoryBytes is where a response stops growing by further pages.
	maxHistoryBytes = limits.HistoryFull
)

// readRoutes serves an actor's state, history and placement.
type readRoutes struct {
	catalog
	turnReader
	Cluster Cluster
	admit   func(x *exchange, bytes int) *api.Error
}

// read serves GET /v1/actors/{type}/{key}.
func (g readRoutes) read(x *exchange) error {
	if _, err := g.checkActor(x.actor); err != nil {
		return err
	}
	if err := x.memory.grow(requestCost + sendCost); err != nil {
		return err
	}
	if err := g.admit(x, 0); err != nil {
		return err
	}
	recoveries := g.countRecoveries(x.actor) // before the read, since a count that is too high would vouch for a lost position
	writers := api.WritersFor(x.r.Header)
	result := g.readState(x, writers)
	x.waited += result.Waited
	if x.nameHost(result.Host); result.Err != nil {
		return result.Err
	}
	state := result.State
	body := parts{last: append(make([]byte, 0, ackBytes+min(len(state.State), firstRead)), `{"position":`...)}
	body.last = strconv.AppendUint(body.last, uint64(state.Position), 10)
	if recoveries > 0 {
		body.last = strconv.AppendUint(append(body.last, `,"recoveries":`...), uint64(recoveries), 10)
	}
	body.last = append(body.last, `,"state":`...)
	body.addJSON(state.State)
	body.addOutlines(writers)
	x.respondInParts(body, "}\n")
	return nil
}

func (p *parts) addOutlines(writers *api.Writers) {
	if outlines := writers.JSON(); outlines != nil {
		p.last = append(append(p.last, `,"outlines":`...), outlines...)
	}
}

var errReadTimedOut = api.Errorf(api.CodeUnavailable, "the actor's host did not answer in time; retry")

// readState waits for the actor's state, for as long as the cluster may work on it.
func (g readRoutes) readState(x *exchange, writers *api.Writers) api.ReadResult {
	answered := make(chan api.ReadResult, 1)
	g.Actors.Read(x.actor, x.caller, writers, x.work, func(r api.ReadResult) {
		if !x.memory.hasRoom(len(r.State.State)) {
			r = api.ReadResult{Err: admission.ErrMemory}
		}
		answered <- r
	})
	timer := time.NewTimer(time.Until(x.work))
	defer timer.Stop()
	select {
	case r := <-answered:
		return r
	case <-timer.C:
		return api.ReadResult{Err: errReadTimedOut}
	}
}

// history serves GET /v1/actors/{type}/{key}/history. Pages join up without a
// seam, because a committed turn never changes, unless a forced recovery loses it (rewound.go).
func (g readRoutes) history(x *exchange) error {
	if _, err := g.checkActor(x.actor); err != nil {
		return err
	}
	from, limit, bad := historyQuery(x.r.URL.RawQuery)
	if bad != nil {
		return bad
	}
	token, bad := lastTokenOf(x.r.Header)
	if bad != nil {
		return bad
	} else if token != 0 && from == 1 {
		return invalid("%s needs a from above 1, since it is of the turn before that", api.HeaderLastToken)
	}
	if err := x.memory.grow(requestCost); err != nil {
		return err
	}
	// A limit says little of how many turns there are, so one page is all that counts.
	if err := g.admit(x, min(limit, api.MaxHistory)*turnCost); err != nil {
		return err
	}
	ctx, cancel := x.workContext()
	defer cancel()

	body := parts{last: []byte(`{"turns":[`)}
	var erasure ident.Position
	for n, size, large := 0, 0, false; n < limit && size < maxHistoryBytes; {
		want := min(limit-n, api.MaxHistory)
		page, err := g.historyAfter(ctx, x.actor, from-1, token, want)
		erasure = max(erasure, page.LastErasure)
		// Large turns may take longer to gather than any attempt has, and their reader knows to read on.
		if err != nil && !large && (n == 0 || problemOf(err).Code != api.CodeOverloaded) {
			return err
		} else if len(page.Turns) == 0 {
			break // a short page is better than none, and gives its memory back
		}
		list, err := api.Encode(page.Turns)
		if err != nil {
			return err
		}
		if n > 0 {
			body.last = append(body.last, ',')
		}
		body.addJSON(list[len("[") : len(list)-len("]\n")])
		last := page.Turns[len(page.Turns)-1]
		n, size, from, token = n+len(page.Turns), size+len(list), last.Position+1, last.Token
		if large = page.Full; len(page.Turns) < want && !page.Full {
			break
		}
	}
	body.last = append(body.last, ']')
	if erasure > 0 {
		body.last = strconv.AppendUint(append(body.last, `,"last_erasure":`...), uint64(erasure), 10)
	}
	x.respondInParts(body, "}\n")
	return nil
}

func costOf(t api.Turn) int {
	cost := turnCost + len(t.Body) + len(t.Reason) + len(t.ID) + len(t.From) + len(t.Timer)
	if t.Result != nil {
		cost += len(t.Result.Reply) + len(t.Result.Reason)
	}
	return cost
}

func historyQuery(raw string) (from ident.Position, limit int, err *api.Error) {
	query, parseErr := url.ParseQuery(raw)
	if parseErr != nil {
		return 0, 0, invalid("bad query: %.100s", parseErr)
	}
	first, err := positive(query, "from", 1)
	if err != nil {
		return 0, 0, err
	}
	count, err := positive(query, "limit", api.MaxHistory)
	return ident.Position(first), int(min(count, maxHistoryBytes/turnCost)), err
}

func positive(query url.Values, name string, otherwise int64) (int64, *api.Error) {
	values, ok := query[name]
	if !ok {
		return otherwise, nil
	}
	n, err := strconv.ParseInt(values[0], 10, 64)
	if err != nil || n < 1 || len(values) > 1 {
		return 0, invalid("%s must be given once, as a whole number, 1 or more; got %.40q", name, values[0])
	}
	return n, nil
}

// placement serves GET /v1/actors/{type}/{key}/placement.
func (g readRoutes) placement(x *exchange) error {
	if _, err := g.checkActor(x.actor); err != nil {
		return err
	}
	placement, err := g.Cluster.Placement(x.actor)
	if err != nil {
		return err
	}
	return x.respond(placement)
}
