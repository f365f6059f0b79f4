//go:build life

package life_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

// A record is a turn or a copied actor, as the feed gives it.
type record struct {
	turn
	Type, Key     string
	State         *state
	StatePosition int64 `json:"state_position"`
}

type page struct {
	Actors, Turns []record
	Cursor        string
	CaughtUp      bool `json:"caught_up"`
}

// A reader follows the feed of all actors, in one part or in several.
type reader struct {
	start  string
	states bool
	parts  int
	before []*send // acknowledged before its first request

	mu            sync.Mutex
	answered      time.Time // by when each part had begun
	turns, copied map[string][]record
}

type readers struct {
	*life
	all       []*reader
	running   sync.WaitGroup
	finishing atomic.Bool
}

func (l *life) startReaders() *readers {
	rs := &readers{life: l}
	for i, r := range []*reader{
		{start: "oldest", parts: 2}, {start: "oldest", parts: 1, states: true}, {start: "copy", parts: 1},
		{start: "copy", parts: 1, states: true}, {start: "now", parts: 1}, {start: "copy", parts: 3},
	} {
		r.turns, r.copied = map[string][]record{}, map[string][]record{}
		rs.all = append(rs.all, r)
		rs.running.Go(func() {
			time.Sleep(time.Duration(max(0, i-2)) * 14 * time.Second)
			r.before = l.sent.acknowledged()
			for part := range r.parts {
				rs.running.Go(func() { rs.follow(r, part+1, r.parts, "") })
			}
		})
	}
	return rs
}

func (rs *readers) finish() {
	rs.finishing.Store(true)
	rs.running.Wait()
}

// follow takes each page from another node. A half hands its cursor on to two quarters.
func (rs *readers) follow(r *reader, part, of int, cursor string) {
	first := cursor == ""
	for pages, checked := 0, -1; ; pages++ {
		last, known := rs.finishing.Load(), rs.sent.acknowledged()
		request := map[string]any{"types": []string{"shipment", "account"}, "part": fmt.Sprintf("%d/%d", part, of), "cursor": cursor,
			"start": r.start, "states": r.states, "limit": []int{7, 100, 1000}[rand.IntN(3)], "wait_ms": rand.IntN(2) * 300}
		if last {
			request["limit"], request["wait_ms"] = 10_000, 0
		}
		var p page
		if !rs.insist("/v1/feed", request, &p) {
			return
		} else if rand.IntN(10) == 0 { // lost on its way
			continue
		}
		cursor = p.Cursor
		r.mu.Lock()
		for _, a := range p.Actors {
			r.copied[a.Type+"/"+a.Key] = append(r.copied[a.Type+"/"+a.Key], a)
		}
		for _, t := range p.Turns {
			r.turns[t.Type+"/"+t.Key] = append(r.turns[t.Type+"/"+t.Key], t)
		}
		if checked < 0 {
			if checked = len(known); first {
				r.answered = time.Now()
			}
		}
		for ; p.CaughtUp && of == 1 && checked < len(known); checked++ {
			s := known[checked]
			if got := r.turns[s.Type+"/"+s.Key]; s.composed.After(r.answered) && (len(got) == 0 || got[len(got)-1].Position < s.first.Position) {
				rs.wrong("caught_up", "a reader has caught up without %+v", *s)
			}
		}
		r.mu.Unlock()
		if last && p.CaughtUp {
			return
		} else if of == 2 && pages > 60 {
			lower, from := 2*part-1, cursor
			rs.running.Go(func() { rs.follow(r, lower, 4, from) })
			part, of = 2*part, 4
		}
		time.Sleep(rand.N(300 * time.Millisecond))
	}
}

// misuseFeed tries what the feed must refuse.
func (l *life) misuseFeed() {
	token := func(args ...string) string {
		return strings.TrimSpace(string(must.Get(exec.Command(l.command, slices.Insert(args, 0, "token")...).Output())))
	}
	with := func(token string) *http.Client {
		credentials := l.c.Credentials
		credentials.Token = token
		return credentials.Client(l.transport.Clone())
	}
	keys := string(l.c.Keys)
	narrow, sender := with(token("add", keys, "narrow", "--role", "read", "--type", "shipment")), with(token("add", keys, "sender", "--role", "send"))
	time.Sleep(3 * time.Second)
	var both, half page
	l.insist("/v1/feed", []byte(`{"types": ["account", "shipment"], "limit": 1}`), &both)
	l.insist("/v1/feed", []byte(`{"types": ["shipment"], "part": "1/2", "limit": 1}`), &half)
	want := func(client *http.Client, status int, request string) {
		got, text := 0, []byte(nil)
		l.await("an answer to "+request, func() bool { got, text = l.ask(client, "/v1/feed", []byte(request), nil); return !again(got) })
		if got != status {
			l.wrong("feed input", "%.200s got %d, not %d: %s", request, got, status, text)
		}
	}
	resume := func(types, part, cursor string) string {
		return fmt.Sprintf(`{"types": [%s], "part": %q, "cursor": %q}`, types, part, cursor)
	}
	damaged := []byte(half.Cursor)
	damaged[len(damaged)/2] = map[bool]byte{true: 'B', false: 'A'}[damaged[len(damaged)/2] == 'A']
	bad := map[string]int{``: 400, `null`: 400, `[]`: 400, `{}`: 400, `{"types": []}`: 400, `{"types": "shipment"}`: 400, `{"types": ["barge"]}`: 404,
		resume(`"shipment"`, "1/1", both.Cursor): 400, resume(`"shipment"`, "2/2", half.Cursor): 400, resume(`"shipment"`, "1/1", half.Cursor): 400,
		resume(`"shipment"`, "1/2", string(damaged)): 400, resume(`"shipment"`, "1/2", half.Cursor[:len(half.Cursor)-4]): 400,
		resume(`"shipment"`, "1/2", strings.Repeat("A", 600<<10)): 413, resume(`"shipment", "account"`, "1/1", both.Cursor): 200}
	for _, member := range []string{`"part": "3/2"`, `"part": "1/0"`, `"part": "-1/2"`, `"part": "1"`, `"part": "1/99999999999"`, `"limit": 0`, `"limit": -1`,
		`"limit": 1e30`, `"wait_ms": -1`, `"start": "never"`, `"cursor": "!"`, `"cursor": 1`, `"state": true`, `"types": ["account"]`} {
		bad[`{"types": ["shipment"], `+member+`}`] = 400
	}
	for _, request := range slices.Sorted(maps.Keys(bad)) {
		want(l.http, bad[request], request)
	}
	want(with("wrong"), 401, `{"types": ["shipment"]}`)
	want(sender, 403, `{"types": ["shipment"]}`)
	want(narrow, 200, `{"types": ["shipment"], "states": true}`)
	want(narrow, 403, `{"types": ["account"], "start": "copy"}`)
	want(narrow, 403, resume(`"account", "shipment"`, "1/1", both.Cursor))
	want(narrow, 400, resume(`"shipment"`, "1/1", both.Cursor))
	token("revoke", keys, "narrow")
	time.Sleep(3 * time.Second)
	want(narrow, 401, resume(`"shipment"`, "1/2", half.Cursor))
}
