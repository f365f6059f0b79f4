package ledger_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/ledger"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// Two types whose heads sort on either side of a book's, for the listing to skip.
type (
	before struct{}
	after  struct{}

	touch[S any] struct{}
)

func (touch[S]) Apply(*actor.Turn[S]) error { return nil }

var types = []actor.Definition{
	ledger.Books,
	actor.Define("boo", actor.On[touch[before]]("touch")),
	actor.Define("books", actor.On[touch[after]]("touch")),
}

type (
	nodes = memcluster.Cluster
	key   = actor.Key[ledger.Book]
)

const book key = "b"

func post(t *testing.T, c *nodes, id string, p ledger.Post) ledger.Seen {
	t.Helper()
	seen, err := client.Ask(t.Context(), c.Client, id, book, p)
	c.Must(err)
	return seen
}

func expect(t *testing.T, n *memcluster.Node, path string, status int, words string) {
	t.Helper()
	if got, body := n.Get(path); got != status || !strings.Contains(body, words) {
		t.Errorf("%s: got %d %.300s, want %d and %s", path, got, body, status, words)
	}
}

func get[T any](c *nodes, path string) (document T) {
	_, body := c.Nodes[0].Get(path)
	c.Must(json.Unmarshal([]byte(body), &document))
	return document
}

func hostOf(c *nodes) (host, other *memcluster.Node) {
	name := get[api.Placement](c, "/v1/actors/book/b/placement").Host
	for _, n := range c.Nodes {
		if n.Config.Name == name {
			host = n
		} else {
			other = n
		}
	}
	return host, other
}

// stream is a watcher that speaks plain HTTP.
type stream struct {
	*http.Response
	lines *bufio.Scanner
}

func watch(t *testing.T, c *nodes, n *memcluster.Node, query, lastEvent string) stream {
	request, _ := http.NewRequestWithContext(t.Context(), "GET", n.URL+"/v1/actors/book/b/watch"+query, nil)
	request.Header.Set("Last-Event-ID", lastEvent)
	response, err := c.HTTP.Do(request)
	c.Must(err)
	t.Cleanup(func() { response.Body.Close() })
	return stream{response, bufio.NewScanner(response.Body)}
}

// want checks the next line that has an id or is a problem.
func (s stream) want(t *testing.T, line string) {
	t.Helper()
	for s.lines.Scan() && !strings.HasPrefix(s.lines.Text(), "id:") && s.lines.Text() != "event: problem" {
	}
	if s.lines.Text() != line {
		t.Fatalf("got %q (%v), want %q", s.lines.Text(), s.lines.Err(), line)
	}
}

// The simulator runs the same load under faults. Here commits are only slow, so
// that turns have unsaved ones before them.
func TestBooksAgreeWithTheirModel(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *nodes) {
		c.Net.SetConditions(memnet.Conditions{Delay: 20 * time.Millisecond})
		c.Found(3)
		load := ledger.Begin(c.Client)
		defer load.Close()
		running, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		load.Run(running, env.Seeded(1, 0))
		settling, stop := context.WithTimeout(t.Context(), 15*time.Second)
		defer stop()
		c.Must(load.Check(settling))
	})
}

func TestOneStreamOutlastsItsActorsHost(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *nodes) {
		c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})
		c.Found(3)
		host, other := hostOf(c)
		post(t, c, "1", ledger.Post{Key: "k"})
		s := watch(t, c, other, "", "")
		s.want(t, "id: 1")

		// A turn is pushed, wherever in a quiet spell it comes.
		for i := 2; i < 8; i++ {
			time.Sleep(time.Duration(i) * 700 * time.Millisecond)
			post(t, c, fmt.Sprint(i), ledger.Post{Key: "k"})
			saved := time.Now()
			if s.want(t, fmt.Sprint("id: ", i)); time.Since(saved) > 10*time.Millisecond {
				t.Errorf("turn %d came %v after its answer", i, time.Since(saved))
			}
		}
		cutOff := watch(t, c, host, "?from=1", "6")
		cutOff.want(t, "id: 6")
		cutOff.want(t, "id: 7")

		c.Net.Cut([]string{host.IP}, []string{"10.0.0.1", "10.0.0.2", "10.0.0.3"})
		post(t, c, "8", ledger.Post{Key: "k"})
		s.want(t, "id: 8")
		cutOff.want(t, "event: problem") // and does not pass the cut off as a quiet actor
	})
}

func TestWatcherIsToldThatItsPositionHasExpired(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *nodes) {
		c.Found(1, `"retention_ms": 7000`)
		post(t, c, "1", ledger.Post{Key: "k"})
		time.Sleep(20 * time.Second)
		expect(t, c.Nodes[0], "/v1/actors/book/b/watch?from=1", 410, `"position":2`)
		post(t, c, "2", ledger.Post{Key: "k"})
		post(t, c, "3", ledger.Post{Key: "k"})
		for _, err := range client.Watch(t.Context(), c.Client, book, 1) {
			if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != client.CodeExpired || e.Position != 2 {
				t.Fatalf("got %v", err)
			}
		}
		watch(t, c, c.Nodes[0], "?from=2", "").want(t, "id: 1")
		expect(t, c.Nodes[0], "/v1/actors/book/b/watch?from=0", 400, "from must")
	})
}

func TestWatchersAreBoundedAndKeepNobodyElseOut(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *nodes) {
		c.Found(1)
		var admitted []stream
		for s := watch(t, c, c.Nodes[0], "", ""); s.StatusCode != http.StatusTooManyRequests; s = watch(t, c, c.Nodes[0], "", "") {
			if admitted = append(admitted, s); len(admitted) > 5000 {
				t.Fatal("there is no limit")
			}
		}
		post(t, c, "1", ledger.Post{Key: "k"})
		for _, s := range admitted {
			s.want(t, "id: 0")
			s.want(t, "id: 1")
		}
		admitted[0].Body.Close()
		time.Sleep(time.Second)
		watch(t, c, c.Nodes[0], "", "").want(t, "id: 1")
	})
}

func TestListingIsExactWhileShardsSplit(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *nodes) {
		c.Found(1)
		want := map[string]int{}
		for i := range 400 {
			name := strings.Repeat("é", i%100) + fmt.Sprint(i) // some need two bytes for their length
			c.Must(client.Send(t.Context(), c.Client, "1", key(name), ledger.Fill{}))
			c.Must(client.Send(t.Context(), c.Client, "1", actor.Key[before](name+"x"), touch[before]{}))
			c.Must(client.Send(t.Context(), c.Client, "1", actor.Key[after](name[:len(name)-1]+"y"), touch[after]{}))
			if want[name] = 1; i%10 == 0 {
				c.Must(client.Send(t.Context(), c.Client, "2", key(name), ledger.Close{}))
				delete(want, name)
			}
		}
		shards := func() int { return get[api.Cluster](c, "/v1/cluster").Shards.Total }
		atFirst := shards()
		for page, pages := (api.ActorList{}), 0; pages == 0 || page.Next != ""; pages++ {
			if pages == 5 || pages == 10 || pages == 15 {
				c.Add().Start()
			}
			page = get[api.ActorList](c, "/v1/actors/book?limit=7&after="+page.Next)
			for _, a := range page.Actors {
				want[a.Key]--
			}
			time.Sleep(500 * time.Millisecond)
		}
		for name, missing := range want {
			if missing != 0 {
				t.Errorf("%s is %d short", name, missing)
			}
		}
		if shards() <= atFirst {
			t.Errorf("there are still %d shards, so the test has shown nothing", shards())
		}
		expect(t, c.Nodes[0], "/v1/actors/book?after=!", 400, "earlier page")
		expect(t, c.Nodes[0], "/v1/actors/tome", 404, "unknown_type")
	})
}

func TestEndedActorKeepsNothingButItsMemoryOfIds(t *testing.T) {
	for _, entries := range []int{3, 2500} { // deleted one by one, and as a span
		t.Run(fmt.Sprint(entries), func(t *testing.T) {
			memcluster.Run(t, types, func(t *testing.T, c *nodes) {
				c.Found(1)
				n, fill := c.Nodes[0], ledger.Fill{Count: entries}
				for _, to := range []key{"a", book, "c"} {
					c.Must(client.Send(t.Context(), c.Client, "fill", to, fill))
				}
				post(t, c, "timer", ledger.Post{Key: "k", DueMs: time.Now().Add(time.Minute).UnixMilli()})
				expect(t, n, "/v1/actors/book/b/pending", 200, `{"timers":[{"name":"k","message":"fill"`)
				expect(t, n, "/v1/actors/book/b/collections/entries?after=0000000&limit=1", 200,
					fmt.Sprintf(`{"position":2,"length":%d,"items":[{"key":"0000001","value":1}],"next":"0000001"}`, entries))
				expect(t, n, "/v1/actors/book/b/collections/exits", 404, `it has [\"entries\"]`)

				c.Must(client.Send(t.Context(), c.Client, "close", book, ledger.Close{}))
				c.Must(n.Stop())
				n.Start()
				c.Must(client.Send(t.Context(), c.Client, "fill", book, fill))
				time.Sleep(2 * time.Minute)
				expect(t, n, "/v1/actors/book/b", 200, `{"position":3,"state":{"posts":0}}`)
				expect(t, n, "/v1/actors/book/b/pending", 200, `{"timers":[],"outbox":[]}`)
				expect(t, n, "/v1/actors/book/b/collections/entries", 200, `"length":0,"items":[]`)
				if seen := post(t, c, "anew", ledger.Post{Key: "0", Amount: 1}); seen.Len != 1 || len(seen.Near) != 1 {
					t.Errorf("its next life began with %+v", seen)
				}
				for _, neighbour := range []key{"a", "c"} {
					left := 0
					for _, err := range client.Items(t.Context(), c.Client, neighbour, ledger.Entries, "") {
						c.Must(err)
						left++
					}
					if left != entries {
						t.Errorf("%s has %d entries left", neighbour, left)
					}
				}
			})
		})
	}
}
