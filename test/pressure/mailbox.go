package pressure

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

var stalls = actor.Define("stall", actor.On[browse]("browse"), actor.On[plan]("plan"), actor.On[ring]("ring"), actor.OnAnswer[quoted]("quoted"))

const theStall actor.Key[stall] = "stall"

// A node of the least size has room in one mailbox for under 3 MiB.
const (
	browsers    = 26
	browseBytes = 128 << 10
	browseTakes = 100 * time.Millisecond
	waveLasts   = 5 * time.Second // and they stay away for as long, so that new timers and calls get in
)

// A stall has timers and calls, while browsers keep its mailbox full.
type stall struct {
	Alarms  map[string]int64 // their due times, in milliseconds
	Rung    []rung
	Open    map[string]bool
	Endings []ending
}

// rung is a timer that has fired, and one that should have fired before it, if there is any.
type rung struct{ Name, Passed string }

type (
	// browse is large and slow, and saves nothing.
	browse struct{ Padding string }
	plan   struct {
		Request request
		Alarms  []time.Duration
	}
	ring   struct{ Name string }
	quoted struct{ Ticket string }
)

func (browse) Apply(*actor.Turn[stall]) error {
	time.Sleep(browseTakes)
	return actor.NotYet("only looking")
}

func (m plan) Apply(t *actor.Turn[stall]) error {
	for i, after := range m.Alarms {
		name := fmt.Sprint(m.Request.Ticket, "/", i)
		t.State.Alarms = with(t.State.Alarms, name, t.Now().Add(after).UnixMilli())
		t.SetTimer(name, after, ring{name})
	}
	t.State.Open = with(t.State.Open, m.Request.Ticket, true)
	actor.Call(t, bank, m.Request, quoted{m.Request.Ticket}, actor.Deadline(m.Request.Takes+300*time.Millisecond))
	return nil
}

func (m ring) Apply(t *actor.Turn[stall]) error {
	own, r := t.State.Alarms[m.Name], rung{Name: m.Name}
	for name, other := range t.State.Alarms {
		if other+1 < own { // due times are rounded
			r.Passed = max(r.Passed, name)
		}
	}
	delete(t.State.Alarms, m.Name)
	t.State.Rung = append(t.State.Rung, r)
	return nil
}

func (m quoted) Resume(t *actor.Turn[stall], r receipt, err error) error {
	t.State.Endings = append(t.State.Endings, endingOf(t, t.State.Open, m.Ticket, r, err))
	return nil
}

// CrowdMailbox keeps an actor's mailbox full until ctx ends, and then judges its timers and calls.
func (l *Load) CrowdMailbox(ctx context.Context) error {
	browsed := make(chan error)
	go func() { browsed <- l.browse(ctx) }()
	var mu sync.Mutex
	acks := map[string]client.Ack{}
	err := l.repeat(ctx, 6, 500*time.Millisecond, func(ctx context.Context, _ int, id string) error {
		m := plan{Request: request{Ticket: "quote " + id, Takes: l.upTo(waveLasts), Bytes: l.rand.IntN(browseBytes / 8)}}
		for _, most := range []time.Duration{10 * time.Millisecond, time.Second, 2 * time.Second, 6 * time.Second} { // the first is due before it is saved
			m.Alarms = append(m.Alarms, l.upTo(most))
		}
		ack, err := send(ctx, l, id, theStall, m)
		mu.Lock()
		defer mu.Unlock()
		acks[m.Request.Ticket] = ack
		return err
	})
	if err := errors.Join(err, <-browsed); err != nil {
		return err
	}
	last, err := await(l, theStall, func(s stall) bool { return len(s.Alarms)+len(s.Open) == 0 })
	for _, r := range last.Rung {
		l.check(timerOrder, r.Passed == "", "%s fired before %s, which was due earlier", r.Name, r.Passed)
	}
	for _, e := range last.Endings {
		l.judgeEnding(e)
		if sameHostUntil(acks, acks[e.Ticket], e.Position) && slices.ContainsFunc(l.attemptsAt(e.Ticket), func(a attempt) bool { return a.answered }) {
			l.check(answersKept, e.Error == "", "the bank answered %s in time, and under the same host its sequel got: %s", e.Ticket, e.Error)
		}
	}
	return err
}

func sameHostUntil(acks map[string]client.Ack, from client.Ack, position uint64) bool {
	for _, later := range acks {
		if later.Token == from.Token && uint64(later.Position) > position {
			return true
		}
	}
	return false
}

// browse uses plain HTTP, since the Go client would hold back what the host has no room for.
func (l *Load) browse(ctx context.Context) error {
	transport := &http.Transport{
		MaxIdleConnsPerHost: browsers,
		DialContext:         func(ctx context.Context, _, addr string) (net.Conn, error) { return l.config.Dial(ctx, addr) },
	}
	defer transport.CloseIdleConnections()
	web, body := http.Client{Transport: transport, Timeout: 15 * time.Second}, `{"Padding": "`+strings.Repeat("x", browseBytes)+`"}`
	var turnedAway atomic.Bool
	began := time.Now()
	err := l.repeat(ctx, browsers, browseTakes, func(_ context.Context, worker int, id string) error {
		if into := time.Since(began) % (2 * waveLasts); into > waveLasts && !wake.After(ctx, 2*waveLasts-into) {
			return nil
		}
		request, err := http.NewRequest(http.MethodPost, l.config.URLs[worker%len(l.config.URLs)]+"/v1/actors/stall/stall/browse", strings.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Idempotency-Key", "browse "+id)
		response, err := web.Do(request)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			if err = errors.Join(err, response.Body.Close()); response.StatusCode == http.StatusTooManyRequests {
				turnedAway.Store(true)
			}
		}
		if err != nil || response.StatusCode >= http.StatusInternalServerError {
			wake.After(ctx, 2*time.Second)
		}
		return nil
	})
	l.check(mailboxFull, turnedAway.Load(), "none of %d browsers was ever turned away", browsers)
	return err
}
