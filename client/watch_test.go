package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/standin"
)

// smallNodes each hang up on any connection beyond their room. They say where a watch starts, and then end it.
type smallNodes struct {
	room   int32
	paused string
	old    bool // they cannot look back
	open   map[string]*atomic.Int32
}

func (s smallNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if !r.URL.Query().Has("peek") {
		http.Error(answer, `{"status": 410, "code": "expired"}`, http.StatusGone)
		return answer.Result(), nil
	}
	if s.open[r.Host].Add(1) > s.room {
		s.open[r.Host].Add(-1)
		return nil, io.EOF
	}
	defer s.open[r.Host].Add(-1)
	if r.Host == s.paused {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	time.Sleep(400 * time.Millisecond)
	if r.URL.Query().Has("ago_ms") && !s.old {
		answer.Header().Set(api.HeaderLookedBack, "true")
	}
	fmt.Fprint(answer, "id: 0\n\n")
	return answer.Result(), nil
}

// farNode has an actor that takes a turn every millisecond, behind a link that is slow one way.
type farNode struct {
	born     time.Time
	up, down time.Duration
	start    *atomic.Int64 // the position after which the watch has asked to begin
}

func (n farNode) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if !r.URL.Query().Has("peek") {
		if last, err := strconv.Atoi(r.Header.Get(api.HeaderLastEvent)); err == nil {
			n.start.Store(int64(last))
		}
		http.Error(answer, `{"status": 410, "code": "expired"}`, http.StatusGone)
		return answer.Result(), nil
	}
	time.Sleep(n.up)
	agoMs, _ := strconv.ParseInt(r.URL.Query().Get("ago_ms"), 10, 64)
	answer.Header().Set(api.HeaderLookedBack, "true")
	answer.Header().Set(api.HeaderAge, fmt.Sprint(agoMs))
	fmt.Fprintf(answer, "id: %d\n\n", time.Since(n.born).Milliseconds()-agoMs)
	time.Sleep(n.down)
	return answer.Result(), nil
}

func TestWatchOfABusyActorStartsNearItsCallOrFails(t *testing.T) {
	const ms = time.Millisecond
	for _, trip := range []time.Duration{100 * ms, 300 * ms, 490 * ms, 600 * ms, 2000 * ms} {
		for _, up := range []time.Duration{0, trip / 2, trip} {
			synctest.Test(t, func(t *testing.T) {
				const before = 10_000 // turns
				node := farNode{time.Now().Add(-before * ms), up, trip - up, new(atomic.Int64)}
				c, err := client.New(client.Config{URLs: []string{"http://a"}, Transport: node})
				must.Do(t, err)
				defer c.Close()
				for _, err = range c.Watch(t.Context(), "shipment", "box", 0) {
				}
				began, off := api.HasCode(err, api.CodeExpired), node.start.Load()-before
				if began != (trip < 500*ms) || began && max(off, -off) > 250 {
					t.Errorf("%v there and %v back: it is off by %d ms, and ended with %v", up, trip-up, off, err)
				}
			})
		}
	}
}

func TestBugCrowdOfWatchesFailsOnASoundCluster(t *testing.T) {
	for _, nodes := range []smallNodes{{room: 1200}, {room: 2000, paused: "a"}, {room: 2000, paused: "a", old: true}} {
		synctest.Test(t, func(t *testing.T) {
			nodes.open = map[string]*atomic.Int32{"a": {}, "b": {}, "c": {}}
			c, err := client.New(client.Config{URLs: []string{"http://a", "http://b", "http://c"}, Transport: nodes})
			must.Do(t, err)
			defer c.Close()
			var crowd sync.WaitGroup
			var failed atomic.Int32
			for i := range 2000 {
				crowd.Go(func() {
					for _, err := range c.Watch(t.Context(), "shipment", strconv.Itoa(i), 0) {
						if !api.HasCode(err, api.CodeExpired) {
							failed.Add(1)
						}
					}
				})
				time.Sleep(time.Microsecond)
			}
			if crowd.Wait(); (failed.Load() > 0) != nodes.old { // some ask late, and must not start late
				t.Errorf("with %q paused, %d watches failed", nodes.paused, failed.Load())
			}
		})
	}
}

// Once a watch's last turn has outlived the retention, only the count of recoveries shows that its position still holds.
// The second stream is from a node of an earlier release, which gives no count. The third lasts through a recovery.
func TestBugQuietWatchEndsAfterARestore(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		var said []string
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			if !strings.HasSuffix(r.URL.Path, "/watch") {
				return false
			}
			if said = append(said, r.Header.Get(api.HeaderRecoveries)); len(said) == 1 {
				rw.Header().Set(api.HeaderRecoveries, "2")
			}
			fmt.Fprintf(rw, "id: %d\nevent: turn\ndata: {\"position\": %[1]d}\n\n", len(said))
			if len(said) == 3 {
				fmt.Fprint(rw, "id: 3\nrecoveries: 5\n\n")
			}
			return true
		}})
		for turn, err := range w.c.Watch(w.Context(), "shipment", "box", 1) {
			if err != nil || turn.Position == 4 {
				break
			}
		}
		if !slices.Equal(said, []string{"0", "2", "2", "5"}) {
			w.Errorf("the watch named the counts %q", said)
		}
	})
}

// docs/security.md rotates a token so: add a new one, move the client over, revoke the old. A
// watch whose stream was opened with the old token must carry on with the new one.

func TestBugTokenRotationEndsWatches(t *testing.T) {
	nodes := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Secure: true})
	publish := func(name string) string {
		token, err := nodes.Keys.AddToken(api.Grant{Name: name, Roles: []api.Role{api.RoleRead, api.RoleSend}}, time.Time{})
		must.Do(t, err)
		time.Sleep(3 * time.Second) // nodes reread the folder every second
		return token
	}
	c, err := client.New(client.Config{URLs: []string{nodes.Nodes[0].URL}, TLS: nodes.Credentials.TLS, Token: publish("old")})
	must.Do(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	pay := func(id string) {
		_, err := c.Send(ctx, payment("box", id, client.InOrder))
		must.Do(t, err)
	}

	pay("before")
	for turn, err := range c.Watch(ctx, "shipment", "box", 1) {
		if err != nil {
			t.Fatalf("after a rotation by the book, sends go on, but the watch ended with: %v", err)
		}
		if turn.ID == "last" {
			return
		} else if turn.ID == "before" {
			c.SetToken(publish("new"))
			must.Do(t, nodes.Keys.RevokeToken("old"))
			time.Sleep(6 * time.Second)
			pay("last")
		}
	}
}

// The client has the routes, but has never needed any node but its seed.
func TestBugWatchAsksOnlyItsStoppedSeed(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		watcher, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Transport: c.HTTP.Transport})
		c.Must(err)
		defer watcher.Close()
		_, err = watcher.Send(ctx, payment("box", "1", client.InOrder))
		c.Must(err)
		time.Sleep(time.Second)
		c.Must(c.Nodes[0].Stop())
		time.Sleep(8 * time.Second)

		other, err := client.New(client.Config{URLs: []string{c.Nodes[1].URL}, Transport: c.HTTP.Transport})
		c.Must(err)
		defer other.Close()
		time.AfterFunc(2*time.Second, func() { other.Send(ctx, payment("box", "2", client.InOrder)) })
		for turn, err := range watcher.Watch(ctx, "shipment", "box", 0) {
			if err != nil || turn.Position != 2 {
				t.Errorf("got turn %d and %v", turn.Position, err)
			}
			break
		}
	})
}
