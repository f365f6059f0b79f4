package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/bulk"
	"github.com/keelhaul/keelhaul/test/must"
)

// scriptedNodes gives each request a document, with a pause before every byte of it.
type scriptedNodes func(*http.Request) (document any, pause time.Duration)

func (s scriptedNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	document, pause := s(r)
	status := http.StatusOK
	if code, ok := document.(api.Code); ok {
		status = map[api.Code]int{api.CodeUnavailable: 503, api.CodeNotFound: 404}[code]
		document = api.Errorf(code, "refused")
	}
	body, w := io.Pipe()
	go func() {
		for _, b := range must.Get(json.Marshal(document)) {
			select {
			case <-time.After(pause):
				_, _ = w.Write([]byte{b})
			case <-r.Context().Done():
			}
		}
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: status, Header: http.Header{api.HeaderHistory: {"a"}}, Body: body, Request: r}, nil
}

func (s scriptedNodes) connect(urls ...string) *connection {
	return &connection{urls: urls, timeout: 15 * time.Second, http: &http.Client{Transport: s}}
}

func TestAnAnswerThatIsArrivingIsWaitedFor(t *testing.T) {
	for name, link := range map[string]struct {
		pause   time.Duration
		asks    int32 // for eight reads
		arrives bool
	}{
		"narrow":                   {100 * time.Millisecond, 9, true},
		"slower than the time-out": {500 * time.Millisecond, 9, true},
		"stalled":                  {time.Minute, 16, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var asks atomic.Int32
			c := scriptedNodes(func(*http.Request) (any, time.Duration) {
				asks.Add(1)
				return map[string]string{"page": strings.Repeat("x", 100)}, link.pause
			}).connect("http://127.0.0.1:1", "http://127.0.0.1:2")
			var readers sync.WaitGroup
			for range 8 {
				readers.Go(func() {
					if err := c.get(t.Context(), "/page", new(map[string]string)); (err == nil) != link.arrives {
						t.Errorf("%s: the result is %v", name, err)
					}
				})
			}
			if readers.Wait(); asks.Load() != link.asks {
				t.Errorf("%s: %d requests were made", name, asks.Load())
			}
		})
	}
}

func TestReadsLeaveANodeWhoseAnswersTrickle(t *testing.T) {
	const slow, slowToo, fast = "http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"
	for within, urls := range map[time.Duration][]string{2 * time.Second: {slow, fast}, 20 * time.Second: {slow, slowToo, fast}} {
		synctest.Test(t, func(t *testing.T) {
			c := scriptedNodes(func(r *http.Request) (any, time.Duration) {
				page := map[string]string{"page": strings.Repeat("x", 1000)}
				if r.URL.Port() == "3" {
					return page, time.Microsecond
				}
				return page, 100 * time.Millisecond
			}).connect(urls...)
			began := time.Now()
			for range 5 {
				if err := c.get(t.Context(), "/page", new(map[string]string)); err != nil || time.Since(began) > within {
					t.Fatalf("with %d nodes, a read ends after %v with %v", len(urls), time.Since(began), err)
				}
			}
		})
	}
}

func TestAnExportGivesUpOnlyWhenNothingGetsThrough(t *testing.T) {
	for _, pages := range []int{bulk.Parts, 2} { // that the node gives, one a minute
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			left, busyUntil := pages, time.Now()
			conn := scriptedNodes(func(r *http.Request) (any, time.Duration) {
				mu.Lock()
				defer mu.Unlock()
				if !strings.HasPrefix(r.URL.Path, "/v1/states/") {
					return api.ActorList{Actors: []api.ListedActor{}}, 0
				} else if left == 0 || time.Now().Before(busyUntil) {
					return api.CodeUnavailable, 0
				}
				left, busyUntil = left-1, time.Now().Add(time.Minute)
				return api.StateList{Actors: []json.RawMessage{}}, 5 * time.Second
			}).connect("http://127.0.0.1:1")
			cmd := exportCommand(conn, &terminal{out: io.Discard, log: io.Discard})
			cmd.SilenceErrors, cmd.SilenceUsage = true, true
			cmd.SetArgs([]string{"shipment"})
			if err := cmd.ExecuteContext(t.Context()); (err == nil) != (pages == bulk.Parts) || left > 0 {
				t.Errorf("with %d of %d pages unread, it ends with %v", left, pages, err)
			}
		})
	}
}

func TestAnOrderAboutANodeEndsAsItTrulyDid(t *testing.T) {
	view := func(of, state string, replicas int) api.Cluster {
		cluster := api.Cluster{Standing: api.Standing{Node: of, InMajority: true}, Nodes: []api.Node{}}
		if state != "" {
			cluster.Nodes = []api.Node{{Name: "n4", State: state, Replicas: replicas}}
		}
		return cluster
	}
	const noLeader, noMember = api.CodeUnavailable, api.CodeNotFound
	alive, draining, drained, gone := view("n1", api.NodeAlive, 1), view("n1", api.NodeDraining, 1), view("n1", api.NodeDraining, 0), view("n1", "", 0)
	for name, story := range map[string]struct {
		action, failure string
		answers         []any
	}{
		"in a failover":          {"resume", "", []any{noLeader, noLeader, alive}},
		"removed unanswered":     {"remove", "", []any{drained, noLeader, noMember, gone}},
		"mistyped in a failover": {"remove", "refused", []any{gone, noLeader, noMember}},
		"resumed meanwhile":      {"drain", "no longer draining", []any{draining, alive}},
		"another node is behind": {"drain", "", []any{draining, view("n2", api.NodeAlive, 1), drained}},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn := scriptedNodes(func(*http.Request) (answer any, _ time.Duration) {
				if len(story.answers) == 0 {
					return noMember, 0
				}
				answer, story.answers = story.answers[0], story.answers[1:]
				return answer, 0
			}).connect("http://127.0.0.1:1")
			cmd := nodeCommand(conn, &terminal{out: io.Discard, log: io.Discard})
			cmd.SilenceErrors, cmd.SilenceUsage = true, true
			cmd.SetArgs([]string{story.action, "n4"})
			if err := cmd.ExecuteContext(t.Context()); (err == nil) != (story.failure == "") || err != nil && !strings.Contains(err.Error(), story.failure) {
				t.Errorf("%s: it ends with %v", name, err)
			}
		})
	}
}

func TestBugListGivesUpAtOnce(t *testing.T) {
	for _, line := range []string{"list shipment", "parked list"} {
		var asked atomic.Bool
		url := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			if asked.Swap(true) {
				saying(200, `{"actors": [], "messages": []}`)(w, r)
			} else {
				failing(api.CodeUnavailable)(w, r)
			}
		})
		expect(t, line+" --timeout 1h --url "+url, exitOK, "")
		expect(t, line+" --timeout 100ms --url "+scripted(t, failing(api.CodeMinority)), exitUnavailable, "")
	}
}
