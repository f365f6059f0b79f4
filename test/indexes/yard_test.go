// Package indexes_test queries indexes on whole nodes, through deploys, splits, failovers and restores.
package indexes_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type box struct {
	Port  string
	Kilos int
	Due   time.Time
}

type put struct {
	Box         box
	End, Refuse bool
}

func (m put) Apply(t *actor.Turn[box]) error {
	if t.State = m.Box; m.End {
		t.End()
	} else if m.Refuse {
		return fmt.Errorf("no")
	}
	return nil
}

var (
	byPort  = actor.Index("port", 1, func(b box) (string, bool) { return b.Port, b.Port != "at sea" })
	byKilos = actor.Index("kilos", 1, func(b box) (int, bool) { return b.Kilos, true })
	byDue   = actor.Index("due", 1, func(b box) (time.Time, bool) { return b.Due, !b.Due.IsZero() })
	// byCountry is what a later build means by the port.
	byCountry = actor.Index("port", 2, func(b box) (string, bool) { return b.Port[:2], true })
)

type build = []actor.Part[box]

func boxes(b build) []actor.Definition {
	return []actor.Definition{actor.With(actor.Define("box", actor.On[put]("put")), b...)}
}

// yard is three nodes, and what they should know.
type yard struct {
	*memcluster.Cluster
	t *testing.T

	mu        sync.Mutex
	boxes     map[string]box
	positions map[string]uint64
}

func newYard(t *testing.T, c *memcluster.Cluster) *yard {
	return &yard{Cluster: c, t: t, boxes: map[string]box{}, positions: map[string]uint64{}}
}

func inYard(t *testing.T, b build, story func(*yard)) {
	memcluster.Run(t, boxes(b), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 4`)
		story(newYard(t, c))
	})
}

func (y *yard) send(key string, m put) {
	err := client.Send(y.t.Context(), y.Client, rand.Text(), actor.Key[box](key), m)
	if (err != nil) != m.Refuse {
		y.t.Errorf("sending %+v to %s: %v", m, key, err)
	}
	y.mu.Lock()
	defer y.mu.Unlock()
	if y.positions[key]++; m.End {
		delete(y.boxes, key)
	} else if !m.Refuse {
		y.boxes[key] = m.Box
	}
}

var ports = []string{"NLRTM", "NLAMS", "DEHAM", "at sea"}

// fill gives some boxes a port and a weight, which differ from round to round.
func (y *yard) fill(boxes, round int) {
	var all sync.WaitGroup
	for i := range boxes {
		all.Go(func() { y.send(fmt.Sprint(i), put{Box: box{Port: ports[(i+round)%len(ports)], Kilos: i - 50*round}}) })
	}
	all.Wait()
}

// deploy restarts some nodes with a build, one after another.
func (y *yard) deploy(b build, nodes ...*memcluster.Node) {
	for _, n := range nodes {
		y.Must(n.Stop())
		types, err := actor.Registry(boxes(b)...)
		y.Must(err)
		n.Config.Types = types
		n.Start()
		time.Sleep(30 * time.Second)
	}
}

func get[T any](y *yard, path string) (document T) {
	y.t.Helper()
	status, body := y.Nodes[0].Get(path)
	if y.Must(json.Unmarshal([]byte(body), &document)); status != http.StatusOK {
		y.t.Fatalf("%s: %s", path, body)
	}
	return document
}

// find reads all pages of a query, and calls between after each.
func (y *yard) find(query string, between ...func()) (found []api.IndexedActor) {
	y.t.Helper()
	for cursor := ""; ; between = between[min(1, len(between)):] {
		page := get[api.IndexPage](y, "/v1/indexes/box/"+query+"&cursor="+cursor)
		if found, cursor = append(found, page.Actors...), page.Cursor; cursor == "" {
			return found
		} else if len(found) > len(y.boxes) {
			y.t.Fatalf("%s has found more boxes than there are", query)
		} else if len(between) > 0 {
			between[0]()
		}
	}
}

// want checks a query's pages and its count, and returns the former.
func (y *yard) want(query string, matches func(box) bool, between ...func()) []api.IndexedActor {
	y.t.Helper()
	found, got := y.find(query+"&limit=17", between...), []string{}
	for _, a := range found {
		if got = append(got, a.Key); uint64(a.Position) != y.positions[a.Key] {
			y.t.Errorf("%s: %s is at position %d, and not %d", query, a.Key, y.positions[a.Key], a.Position)
		}
	}
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(y.boxes)), func(key string) bool { return !matches(y.boxes[key]) })
	if slices.Sort(got); !slices.Equal(got, want) {
		y.t.Fatalf("%s finds %q, and not %q", query, got, want)
	}
	if count := get[api.IndexCount](y, "/v1/indexes/box/"+query+"&count=true").Count; count != int64(len(want)) {
		y.t.Fatalf("%s counts %d, and not %d", query, count, len(want))
	}
	return found
}

func (y *yard) wantError(n *memcluster.Node, query string, status int, words string) {
	y.t.Helper()
	if got, body := n.Get("/v1/indexes/" + query); got != status || !strings.Contains(body, words) {
		y.t.Fatalf("%s: want %d and %q, got %d: %s", query, status, words, got, body)
	}
}

func at(port string) func(box) bool { return func(b box) bool { return b.Port == port } }

func in(country string) func(box) bool {
	return func(b box) bool { return strings.HasPrefix(b.Port, country) }
}

func anyBox(box) bool { return true }
