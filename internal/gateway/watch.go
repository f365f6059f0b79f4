package gateway

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	maxWatchPage   = 256 // turns
	watchPageBytes = 256 << 10

	// A stream is never silent for longer than its request's time-out, within these.
	minSilence = time.Second
	maxSilence = 30 * time.Second

	// A stream outlasts a failover. If the trouble lasts longer it ends, in case
	// another node can do better.
	watchPatience = 15 * time.Second
	watchRetry    = 100 * time.Millisecond

	// An attempt ends this long before the silence must: the pause after a failure
	// comes first, and the comment has yet to reach the client.
	watchMargin = 2 * watchRetry
)

// watcher is one stream of an actor's turns. Its whole state is the position to
// send next, which the client has too, as the last event's id, and the token
// of the turn before it (rewound.go). So any node can take a stream up where another left off.
//
// It fetches a page only when the client has taken the last. A slow client falls
// behind in the history, not in anyone's memory.
type watcher struct {
	turnReader
	Cluster    Cluster
	x          *exchange
	silence    time.Duration
	next       ident.Position
	token      ident.Token    // of the turn before next, or zero if that is not known
	recoveries uint32         // as of which next is meant
	told       uint32         // the count of recoveries that the client has been given
	reached    ident.Position // by the actor, as last heard
	limit      int            // of the next page
}

// watchRoute begins a [watcher] for each request that there is room for.
type watchRoute struct {
	catalog
	turnReader
	Cluster  Cluster
	Watchers int
	watchers *watchers
}

// watch serves GET /v1/actors/{type}/{key}/watch.
func (g watchRoute) watch(x *exchange) error {
	if _, err := g.checkActor(x.actor); err != nil {
		return err
	}
	next, bad := watchStart(x.r)
	if bad != nil {
		return bad
	}
	token, bad := lastTokenOf(x.r.Header)
	if bad != nil {
		return bad
	}
	recoveries, bad := g.recoveriesOf(x.r)
	if bad != nil {
		return bad
	}
	if x.r.URL.Query().Get("peek") == "true" {
		return g.peek(x)
	}
	// Watchers stay, so they are counted among the connections, where they keep no send out.
	ctx, end := context.WithCancel(x.r.Context())
	defer end()
	leave, ok := g.watchers.enter(x.caller.Token, g.Watchers, end)
	if !ok {
		if g.watchers.mayHangUp(time.Now()) {
			x.w.Header().Set("Connection", "close") // for the reason of [exchange.sendElsewhere]
		}
		return api.Errorf(api.CodeOverloaded, "this node has too many watchers; try another, or give it more --memory")
	}
	defer leave()
	x.r = x.r.WithContext(ctx)
	w := &watcher{
		turnReader: g.turnReader, Cluster: g.Cluster, x: x,
		silence: min(max(x.work.Sub(x.start), minSilence), maxSilence),
		next:    next, token: token, recoveries: recoveries, limit: maxWatchPage,
	}

	// What goes wrong from the start is told by the status.
	turns, err := w.open()
	if err != nil {
		return err
	}
	x.status, x.streaming = http.StatusOK, true
	header := x.w.Header()
	header.Set("Content-Type", "text/event-stream")
	header.Set("X-Accel-Buffering", "no") // or nginx holds events back
	header.Set(api.HeaderRecoveries, fmt.Sprint(w.recoveries))
	if w.told = w.recoveries; w.token != 0 {
		header.Set(api.HeaderLastToken, fmt.Sprint(w.token))
	}
	// An id without an event lets a client resume even if it has seen no turn.
	if w.write(fmt.Appendf(nil, "id: %s\n\n", w.eventID(w.next-1))) && x.r.Method != http.MethodHead {
		w.stream(turns)
	}
	return nil
}

// peek answers with the first event of a watch without a position, and ends. Clients ask
// several nodes for that at once, so it takes no watcher's place.
// One that asks late says how long ago its watch began.
func (g watchRoute) peek(x *exchange) error {
	agoMs, bad := positive(x.r.URL.Query(), "ago_ms", 0)
	if bad != nil {
		return bad
	}
	ctx, cancel := x.workContext()
	defer cancel()
	peeker := &watcher{
		turnReader: g.turnReader, Cluster: g.Cluster, x: x,
		silence: minSilence, recoveries: g.countRecoveries(x.actor),
	}
	var ago time.Duration
	if agoMs > 0 {
		ago = time.Duration(min(agoMs, math.MaxUint32))*time.Millisecond + time.Since(x.start)
	}
	peek, err := g.Browser.Peek(ctx, x.actor, ago)
	if err != nil {
		return err
	}
	if peek.Age != nil {
		x.w.Header().Set(api.HeaderAge, fmt.Sprint(peek.Age.Milliseconds()))
	}
	if agoMs > 0 {
		x.w.Header().Set(api.HeaderLookedBack, "true")
	}
	x.status = http.StatusOK
	x.w.Header().Set("Content-Type", "text/event-stream")
	x.w.Header().Set(api.HeaderRecoveries, fmt.Sprint(peeker.recoveries))
	peeker.write(fmt.Appendf(nil, "id: %s\n\n", peeker.eventID(peek.Position)))
	return nil
}

// watchStart returns the first position to send, or 0 for the next to come.
func watchStart(r *http.Request) (ident.Position, *api.Error) {
	if id := r.Header.Get(api.HeaderLastEvent); id != "" {
		position, _, _ := strings.Cut(id, "-")
		last, err := strconv.ParseUint(position, 10, 63)
		if err != nil {
			return 0, invalid("Last-Event-ID must be the position of the last turn seen, not %.40q", id)
		}
		return ident.Position(last) + 1, nil
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return 0, invalid("bad query: %.100s", err)
	}
	from, bad := positive(query, "from", 0)
	return ident.Position(from), bad
}

func (w *watcher) open() (turns []api.Turn, err error) {
	ctx, cancel := w.x.workContext()
	defer cancel()
	if err := w.locate(ctx); err != nil {
		return nil, err
	}
	return w.fetch(ctx)
}

// stream sends turns until the client leaves or cannot be served.
func (w *watcher) stream(turns []api.Turn) {
	for served := time.Now(); w.send(turns); {
		var err error
		if turns, err = w.await(); err == nil {
			served = time.Now()
			continue
		}
		problem := problemOf(err)
		if !problem.Code.Retryable() || w.Cluster.Ready() != nil || time.Since(served) > watchPatience {
			data, _ := api.Encode(problem) // strings and numbers always encode
			w.write(fmt.Appendf(nil, "event: %s\ndata: %s\n", api.EventProblem, data))
			return
		}
		select {
		case <-time.After(watchRetry):
		case <-w.x.r.Context().Done():
			return
		}
	}
}

// await returns the next turns, or none if the actor has been quiet for a while.
func (w *watcher) await() ([]api.Turn, error) {
	if err := w.x.reauthorize(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(w.x.readContext(), w.silence-watchMargin)
	defer cancel()
	if w.token != 0 && w.countRecoveries(w.x.actor) > w.recoveries {
		return nil, w.locate(ctx) // now, while the history has the turn that can show the position to hold
	}
	if w.reached < w.next {
		var err error
		if w.reached, err = w.Browser.Await(ctx, w.x.actor, w.next); err == nil && w.token != 0 && w.reached < w.next-1 {
			err = w.locate(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
	return w.fetch(ctx)
}

// fetch reads turns that are known to be committed. If the history lacks them,
// then it has let them go.
func (w *watcher) fetch(ctx context.Context) ([]api.Turn, error) {
	if w.reached < w.next {
		return nil, nil
	}
	page, err := w.Actors.History(ctx, w.x.actor, w.next, w.limit)
	if err != nil {
		return nil, err
	}
	if len(page.Turns) == 0 || page.Turns[0].Token != w.token { // another host may have another history
		if err := w.locate(ctx); err != nil || w.reached < w.next {
			return nil, err
		}
	}
	if err := w.x.reauthorize(); err != nil { // after all waiting, so that it sees no turn that came after its revocation
		return nil, err
	}
	turns, oldest := page.Turns, w.reached+1
	if len(turns) > 0 {
		oldest = turns[0].Position
	}
	if oldest != w.next {
		return nil, w.errOutlived(oldest)
	}
	return w.hold(turns), nil
}

// errOutlived says how to go on. After a recovery or a restore the oldest position alone
// will not do for a client, which cannot tell it from a saved one (rewound.go).
func (w *watcher) errOutlived(oldest ident.Position) error {
	advice := fmt.Sprintf("watch from %d", oldest)
	if w.recoveries > 0 {
		advice = fmt.Sprintf("read the history from %d and watch on from its last turn, naming that turn's token", oldest)
	}
	expired := api.Errorf(api.CodeExpired, "turn %d of %s has outlived the retention; %s, or %s", w.next, w.x.actor, afterARead, advice)
	expired.Position = oldest
	return expired
}

// hold keeps as much of a page as the watcher may while its client reads. The
// rest is fetched again, in pages of about the size that fitted.
func (w *watcher) hold(turns []api.Turn) []api.Turn {
	n := 0
	for size := 0; n < len(turns) && size < watchPageBytes; n++ {
		size += costOf(turns[n])
	}
	if n < len(turns) {
		w.limit = n
	} else {
		w.limit = min(2*w.limit, maxWatchPage)
	}
	clear(turns[n:])
	return turns[:n]
}

// send writes turns, or else a comment to show that this node lives.
func (w *watcher) send(turns []api.Turn) (ok bool) {
	defer w.x.memory.setBulk(0)
	if len(turns) == 0 && w.recoveries > w.told {
		w.told = w.recoveries
		return w.write(fmt.Appendf(nil, "id: %s\nrecoveries: %d\n\n", w.eventID(w.next-1), w.recoveries))
	} else if len(turns) == 0 {
		return w.write([]byte(": idle\n\n"))
	}
	var events []byte
	for _, turn := range turns {
		data, err := api.Encode(turn) // one line, with its end
		if err != nil {
			return false
		}
		w.recoveries = max(w.recoveries, w.recoveriesBefore(w.x.actor, turn.Token))
		events = fmt.Appendf(events, "id: %s\nevent: %s\ndata: %s\n", w.eventID(turn.Position), api.EventTurn, data)
		w.next, w.token = turn.Position+1, turn.Token
	}
	clear(turns)
	w.x.memory.setBulk(len(events))
	return w.write(events)
}

// write reports false if the client has left, or has stopped reading.
func (w *watcher) write(events []byte) bool {
	controller := http.NewResponseController(w.x.w)
	_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
	if _, err := w.x.w.Write(events); err != nil || controller.Flush() != nil {
		return false
	}
	_ = controller.SetWriteDeadline(time.Time{})
	return w.x.r.Context().Err() == nil
}
