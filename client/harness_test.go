package client_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/standin"
)

var types = []actor.Definition{freight.Shipments, freight.Accounts}

// world is a client and a scripted cluster, under virtual time.
type world struct {
	*testing.T
	*standin.Cluster
	c *client.Client
}

func inWorld(t *testing.T, config client.Config, test func(w *world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, Cluster: standin.Start(t, types...)}
		if config.URLs == nil {
			config.URLs = w.URLs[:1]
		}
		config.Types, config.Dial, config.Rand = types, w.Dial, env.Seeded(1, 1)
		var err error
		if w.c, err = client.New(config); err != nil {
			t.Fatal(err)
		}
		defer w.c.Close()
		test(w)
	})
}

// warm has the client learn the routes and meet every node.
func (w *world) warm() {
	for round := range 3 {
		for shard := range standin.Shards {
			w.send(w.Context(), keyOn(shard, 999), "warm"+strconv.Itoa(round), client.InOrder).want(nil)
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func shipment(key string) ident.Actor { return ident.Actor{Type: "shipment", Key: key} }

// keyOn returns the nth of the keys that belong to a shard.
func keyOn(shard, n int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprintf("box-%d-%d", n, i); standin.ShardOf(shipment(key)) == shard {
			return key
		}
	}
}

func payment(key, id string, ordering client.Ordering) client.Message {
	return client.Message{Type: "shipment", Key: key, Name: "payment", ID: id, Body: []byte(`{"cents":1}`), Ordering: ordering}
}

// sent is a message on its way.
type sent struct {
	t    *testing.T
	id   string
	done chan struct{}
	ack  client.Ack
	err  error
	took time.Duration
}

func (w *world) send(ctx context.Context, key, id string, ordering client.Ordering) *sent {
	s, start := &sent{t: w.T, id: id, done: make(chan struct{})}, time.Now()
	done := func(ack client.Ack, err error) {
		s.ack, s.err, s.took = ack, err, time.Since(start)
		close(s.done) // panics if there is a second answer
	}
	if err := w.c.Go(ctx, payment(key, id, ordering), done); err != nil {
		done(client.Ack{}, err)
	}
	return s
}

// chain sends messages with new ids to one actor.
func (w *world) chain(key string, ids ...string) (all []*sent) {
	for _, id := range ids {
		all = append(all, w.send(w.Context(), key, id, client.InOrderNew))
	}
	return all
}

func (s *sent) wait() *sent {
	s.t.Helper()
	select {
	case <-s.done:
	case <-time.After(10 * time.Minute):
		s.t.Fatalf("%s was never answered", s.id)
	}
	return s
}

// want waits for an error that matches, or for none if match is nil.
func (s *sent) want(match func(error) bool) *sent {
	s.t.Helper()
	if s.wait(); (match == nil && s.err != nil) || (match != nil && !match(s.err)) {
		s.t.Fatalf("%s ended with the error %v", s.id, s.err)
	}
	return s
}

func (s *sent) within(limit time.Duration) {
	s.t.Helper()
	if s.took > limit {
		s.t.Fatalf("%s took %v, more than %v", s.id, s.took, limit)
	}
}

func (w *world) wantTurns(key string, ids ...string) {
	w.Helper()
	if got := w.IDs(shipment(key)); !slices.Equal(got, ids) {
		w.Fatalf("the turns of %s were %q, want %q", key, got, ids)
	}
}

// failing scripts the first attempts at one id to fail.
func failing(id string, attempts int, err *api.Error) standin.Script {
	return standin.Script{Before: func(_ int, s *api.Send) *api.Error {
		if s.ID == id && attempts > 0 {
			attempts--
			return err
		}
		return nil
	}}
}

func scripted(code api.Code) *api.Error { return api.Errorf(code, "scripted") }
