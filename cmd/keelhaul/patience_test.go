package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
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
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: body, Request: r}, nil
}

func (s scriptedNodes) cli(urls ...string) *cli {
	return &cli{urls: urls, timeout: 15 * time.Second, http: &http.Client{Transport: s}, out: io.Discard, log: io.Discard}
}

func TestAnAnswerThatIsArrivingIsWaitedFor(t *testing.T) {
	for name, link := range map[string]struct {
		pause   time.Duration
		asks    int32
		arrives bool
	}{
		"narrow":                   {100 * time.Millisecond, 1, true},
		"slower than the time-out": {500 * time.Millisecond, 2, true},
		"stalled":                  {time.Minute, 2, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var asks atomic.Int32
			c := scriptedNodes(func(*http.Request) (any, time.Duration) {
				asks.Add(1)
				return map[string]string{"page": strings.Repeat("x", 100)}, link.pause
			}).cli("http://127.0.0.1:1", "http://127.0.0.1:2")
			if err := c.get(t.Context(), "/page", new(map[string]string)); (err == nil) != link.arrives || asks.Load() != link.asks {
				t.Errorf("%s: %d nodes were asked, with the result %v", name, asks.Load(), err)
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
			cmd := scriptedNodes(func(*http.Request) (answer any, _ time.Duration) {
				if len(story.answers) == 0 {
					return noMember, 0
				}
				answer, story.answers = story.answers[0], story.answers[1:]
				return answer, 0
			}).cli("http://127.0.0.1:1").nodeCommand()
			cmd.SilenceErrors, cmd.SilenceUsage = true, true
			cmd.SetArgs([]string{story.action, "n4"})
			if err := cmd.ExecuteContext(t.Context()); (err == nil) != (story.failure == "") || err != nil && !strings.Contains(err.Error(), story.failure) {
				t.Errorf("%s: it ends with %v", name, err)
			}
		})
	}
}
