package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/standin"
)

// Thousands of messages get no answer within any attempt, as when their handler overruns. Others follow, to sound actors.
func TestBugHungActorsStopAClientsOthers(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if s.ID == "hung" {
				return standin.Hang
			}
			return nil
		}})
		ctx, cancel := context.WithCancel(w.Context())
		defer cancel()
		for i := range 3000 {
			w.send(ctx, keyOn(0, i), "hung", client.InOrder)
		}
		time.Sleep(5 * time.Second)
		var sound []*sent
		for i := range 40 {
			sound = append(sound, w.send(ctx, keyOn(0, 3000+i), "a", client.InOrder))
		}
		var longest time.Duration
		for _, s := range sound {
			longest = max(longest, s.want(nil).took)
		}
		if longest > 8*time.Second {
			w.Errorf("a sound actor's message took %v", longest)
		}
	})
}

// slowEntry hangs for as long as entriesHang says.
type slowEntry struct{ Text string }

var entriesHang atomic.Bool

func (e slowEntry) Apply(t *actor.Turn[diary]) error {
	if entriesHang.Load() {
		time.Sleep(10 * time.Second)
	}
	t.State.Entries += e.Text
	return nil
}

// keepsFirst keeps the first batch that has a slowEntry unanswered, with its headers.
type keepsFirst struct {
	http.RoundTripper
	kept atomic.Pointer[http.Request]
}

func (k *keepsFirst) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/v1/batch" || k.kept.Load() != nil || !entriesHang.Load() {
		return k.RoundTripper.RoundTrip(r)
	}
	body, _ := io.ReadAll(r.Body)
	kept, _ := http.NewRequest(r.Method, r.URL.String(), strings.NewReader(string(body)))
	kept.Header = r.Header.Clone()
	k.kept.Store(kept)
	<-r.Context().Done()
	return nil, net.ErrClosed
}

// A message whose handler hangs is in doubt, and then fails. The actor's later messages must go on, and a copy that
// a paused node has kept must not land after them, even on another host. The id must stay free for when the handler is mended.
func TestBugHungMessageBlocksItsSender(t *testing.T) {
	diaries := []actor.Definition{actor.Define("diary", actor.On[entry]("write"), actor.On[slowEntry]("ponder"))}
	memcluster.Run(t, diaries, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		paused := &keepsFirst{RoundTripper: c.HTTP.Transport}
		sender, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL, c.Nodes[1].URL}, Transport: paused})
		c.Must(err)
		defer sender.Close()
		for key, earlier := range []int{0, 200} { // the second has more ids than an actor's head keeps track of
			path := fmt.Sprint("/v1/actors/diary/", key)
			send := func(name, id, text string) error {
				_, err := sender.Send(t.Context(), client.Message{Type: "diary", Key: fmt.Sprint(key), Name: name, ID: id, Body: []byte(`{"Text":"` + text + `"}`)})
				return err
			}
			want := func(entries string) {
				t.Helper()
				if _, state := c.Nodes[0].Get(path); !strings.Contains(state, `"`+entries+`"`) {
					t.Fatalf("the diary is %s, want %q", state, entries)
				}
			}
			for i := range earlier {
				c.Must(send("write", fmt.Sprint(i), ""))
			}
			paused.kept.Store(nil)
			entriesHang.Store(true)
			first := send("ponder", "a", "A")
			entriesHang.Store(false)
			if err := send("write", "b", "B"); err != nil || !certain(api.CodeHandlerFailed)(first) {
				t.Fatalf("the first message ended with the error %v, and the second with %v", first, err)
			}
			time.Sleep(time.Minute)

			kept := paused.kept.Load()
			for range 2 {
				kept.Body, _ = kept.GetBody()
				woken, err := c.HTTP.Do(kept)
				c.Must(err)
				woken.Body.Close()
				want("B")
				for _, n := range slices.Backward(c.Nodes) {
					n.Kill()
					n.Start()
					time.Sleep(15 * time.Second)
				}
			}
			c.Must(send("ponder", "a", "A"))
			want("BA")
		}
	})
}

// Messages for stuck actors keep coming, so the newest that is untried is seldom a sound actor's.
func TestBugStuckActorsDelayAGoClientsOthers(t *testing.T) {
	const stuck = 1000
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[scanV1]("scan"))}, func(t *testing.T, c *memcluster.Cluster) {
		scan := func(key, id string) client.Message {
			return client.Message{Type: "crate", Key: key, Name: "scan", ID: id, Body: []byte(`{}`)}
		}
		deploy := func(types ...actor.Definition) {
			registry, err := actor.Registry(types...)
			c.Must(err)
			for _, n := range c.Nodes {
				c.Must(n.Stop())
				n.Config.Types = registry
				n.Start()
				time.Sleep(5 * time.Second)
			}
		}
		c.Found(3, `"shards": 1`)
		deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		for i := range stuck {
			c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("new-", i), "1"), nil))
		}
		c.Must(c.Client.Flush(t.Context()))
		deploy(actor.Define("crate", actor.On[scanV1]("scan")))

		waits := make(chan time.Duration, stuck)
		for i := range stuck {
			time.Sleep(time.Millisecond)
			c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("new-", i), "2"), nil))
			if began := time.Now(); i%100 == 0 {
				c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("sound-", i), "1"), func(client.Ack, error) { waits <- time.Since(began) }))
			}
		}
		time.Sleep(2 * time.Second)
		if len(waits) < stuck/100 {
			t.Fatalf("only %d of %d sound actors have answered", len(waits), stuck/100)
		}
		for range stuck / 100 {
			if wait := <-waits; wait > time.Second {
				t.Fatalf("a sound actor's message took %v", wait)
			}
		}

		deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		c.Must(c.Client.Flush(ctx))
	})
}

// A 503 that concerns one actor, such as "its state is newer than this host's program", may open
// the breaker of its whole shard. A message to a healthy actor there must not then wait behind
// all the stuck ones: docs/upgrading.md promises that "other actors carry on".

// Two releases of one program. The second has one more field.
type (
	crateV1 struct{ Scans int }
	crateV2 struct {
		Scans int
		Port  string `json:",omitzero"`
	}
	scanV1 struct{}
	scanV2 struct{}
)

func (scanV1) Apply(t *actor.Turn[crateV1]) error { t.State.Scans++; return nil }
func (scanV2) Apply(t *actor.Turn[crateV2]) error { t.State.Scans++; t.State.Port = "RTM"; return nil }

func TestBugStuckActorsHoldUpTheirShard(t *testing.T) {
	const upgraded = 500 // actors that the new release has written, in the one shard
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[scanV1]("scan"))}, func(t *testing.T, c *memcluster.Cluster) {
		scan := func(key, id string) client.Message {
			return client.Message{Type: "crate", Key: key, Name: "scan", ID: id, Body: []byte(`{}`)}
		}
		c.Found(3, `"shards": 1`)
		stuckCrates{Cluster: c}.deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		for i := range upgraded {
			c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("new-", i), "1"), nil))
		}
		c.Must(c.Client.Flush(t.Context()))

		// The shard comes to be hosted by the old release, as in a rolling upgrade or a rollback.
		old, err := actor.Registry(actor.Define("crate", actor.On[scanV1]("scan")))
		c.Must(err)
		for _, n := range c.Nodes {
			c.Must(n.Stop())
			n.Config.Types = old
			n.Start()
			time.Sleep(10 * time.Second)
		}
		_, err = c.Client.Send(t.Context(), scan("bystander", "before"))
		c.Must(err)

		// One message for each of those actors. They "get 503 and retry".
		for i := range upgraded {
			c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("new-", i), "2"), nil))
		}
		time.Sleep(10 * time.Second)

		for i := range 3 {
			began := time.Now()
			request, _ := http.NewRequest(http.MethodPost, c.Nodes[0].URL+"/v1/actors/crate/bystander/scan", strings.NewReader(`{}`))
			request.Header.Set("Idempotency-Key", fmt.Sprint("plain-", i))
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("the rig is broken: %s", response.Status)
			}
			plain := time.Since(began)

			began = time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			_, err = c.Client.Send(ctx, scan("bystander", fmt.Sprint("client-", i)))
			if cancel(); err != nil || time.Since(began) > 15*time.Second {
				t.Errorf("a healthy actor answered plain HTTP in %v, and the Go client in %v (error: %v)", plain.Round(time.Millisecond), time.Since(began).Round(time.Millisecond), err)
			}
			time.Sleep(2 * time.Second)
		}
	})
}

// stuckCrates is a cluster that has been rolled back past what its crates have stored, and a client with little room.
type stuckCrates struct {
	*memcluster.Cluster
	small *client.Client
}

const stuckCount = 100

func crateScan(key, id string) client.Message {
	return client.Message{Type: "crate", Key: key, Name: "scan", ID: id, Body: []byte(`{}`)}
}

func (c stuckCrates) deploy(types ...actor.Definition) {
	registry, err := actor.Registry(types...)
	c.Must(err)
	for _, n := range c.Nodes {
		c.Must(n.Stop())
		n.Config.Types = registry
		n.Start()
		time.Sleep(5 * time.Second)
	}
}

func withStuckCrates(t *testing.T, test func(*testing.T, stuckCrates)) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[scanV1]("scan"))}, func(t *testing.T, cluster *memcluster.Cluster) {
		c := stuckCrates{Cluster: cluster}
		c.Found(3, `"shards": 1`)
		c.deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		for i := range stuckCount {
			c.Must(c.Client.Go(t.Context(), crateScan(fmt.Sprint("new-", i), "1"), nil))
		}
		c.Must(c.Client.Flush(t.Context()))
		c.deploy(actor.Define("crate", actor.On[scanV1]("scan")))
		const room = 4 << 10 // three times that is some 30 messages
		var err error
		c.small, err = client.New(client.Config{URLs: []string{"http://10.0.0.1:80"}, Dial: c.Net.Host("10.0.1.2").Dial, MaxPendingBytes: room})
		c.Must(err)
		defer c.small.Close()
		test(t, c)
	})
}

func (c stuckCrates) sendToSound(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := c.small.Send(ctx, crateScan("sound", ""))
	return err
}

func TestBugStuckActorsStopAGoClient(t *testing.T) {
	withStuckCrates(t, func(t *testing.T, c stuckCrates) {
		for i := range stuckCount {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := c.small.Send(ctx, crateScan(fmt.Sprint("new-", i), "2"))
			if cancel(); !errors.Is(err, client.ErrUnknown) {
				t.Fatalf("message %d to a stuck actor: %v", i, err)
			} else if err := c.sendToSound(t.Context()); err != nil {
				t.Fatalf("after %d stuck actors, a sound one: %v", i+1, err)
			}
		}

		// Whether a message was dropped or kept, its id can be sent again, and it counts once.
		c.deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		for i := range stuckCount {
			if ack, err := c.small.Send(t.Context(), crateScan(fmt.Sprint("new-", i), "2")); err != nil || ack.Position != 2 {
				t.Fatalf("message %d, sent again: position %d, %v", i, ack.Position, err)
			}
		}
	})
}
