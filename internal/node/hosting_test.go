package node_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// hostingStory is a cluster of three nodes that host four shards each.
type hostingStory struct {
	*memcluster.Cluster
	t       *testing.T
	crowded [3]atomic.Bool  // whether each node's threads wait for processors
	waited  [3]atomic.Int64 // for how long they have, in [hostingStory.starve]
}

func playHosting(t *testing.T, story func(*hostingStory)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		s := &hostingStory{Cluster: c, t: t}
		for i := range s.crowded {
			c.Add().Tune = func(e *env.Env) {
				began := time.Now()
				e.Waited = func() (waited, ran time.Duration) {
					if s.crowded[i].Load() {
						return time.Since(began), 0
					}
					return time.Duration(s.waited[i].Load()), time.Since(began) / 5
				}
			}
		}
		c.Found(3, `"shards": 12`)
		s.expect("at first", 4, 4, 4)
		story(s)
	})
}

// expect checks how many shards each node hosts, by the status.
func (s *hostingStory) expect(when string, want ...int) {
	s.t.Helper()
	var view api.Cluster
	_, body := s.Nodes[1].Get("/v1/cluster")
	s.Must(json.Unmarshal([]byte(body), &view))
	var hosts []int
	for _, n := range view.Nodes {
		if hosts = append(hosts, n.Hosts); n.Hosts+n.Shed-n.StandsIn != 4 {
			s.t.Errorf("%s the figures of %+v do not add up", when, n)
		}
	}
	if !slices.Equal(hosts, want) {
		s.t.Fatalf("%s the nodes host %v shards, want %v", when, hosts, want)
	}
}

// pay sends to a shipment, and returns the node that ran the turn.
func (s *hostingStory) pay(key string) (host string) {
	s.t.Helper()
	ack, err := s.Client.Send(s.t.Context(), client.Message{Type: "shipment", Key: key, Name: "payment", Body: []byte(`{"cents": 1}`)})
	s.Must(err)
	for turn, err := range s.Client.History(s.t.Context(), "shipment", key, uint64(ack.Position)) {
		s.Must(err)
		host = turn.Node
	}
	return host
}

// hostsAny reports whether a node runs the turns of any of many shipments.
func (s *hostingStory) hostsAny(name string) bool {
	for i := range 60 {
		if s.pay(fmt.Sprint(i)) == name {
			return true
		}
	}
	return false
}

func TestACrowdedNodeHostsNothingUntilItIsWell(t *testing.T) {
	playHosting(t, func(s *hostingStory) {
		slow := s.Nodes[0] // which also leads the directory
		s.crowded[0].Store(true)
		time.Sleep(30 * time.Second)
		s.expect("while it is crowded", 0, 6, 6)

		slow.Kill()
		time.Sleep(20 * time.Second)
		slow.Start()
		for range 30 {
			if time.Sleep(10 * time.Second); s.hostsAny(slow.Config.Name) {
				s.t.Fatal("it was handed shards after its restart")
			}
		}

		s.crowded[0].Store(false)
		time.Sleep(120 * time.Second)
		if s.expect("once it is well", 4, 4, 4); !s.hostsAny(slow.Config.Name) {
			s.t.Error("it runs no turns")
		}
	})
}

// starve has two of a node's threads wait for processors, for so long.
func (s *hostingStory) starve(node int, d time.Duration) {
	const step = 100 * time.Millisecond
	for range d / step {
		time.Sleep(step)
		s.waited[node].Add(int64(2 * step))
	}
}

func TestEachGreyNodeInTurnShedsAllWithinFiveSeconds(t *testing.T) {
	playHosting(t, func(s *hostingStory) {
		for i, n := range s.Nodes {
			time.Sleep(10 * time.Second)
			s.starve(i, 5*time.Second)
			if s.hostsAny(n.Config.Name) {
				s.t.Fatalf("%s still runs turns", n.Config.Name)
			}
		}
		time.Sleep(10 * time.Minute)
		s.expect("afterwards", 4, 4, 4)
	})
}

func TestHostOfABusyActorShedsShardsUntilItCools(t *testing.T) {
	playHosting(t, func(s *hostingStory) {
		host := s.pay("1")
		for began := time.Now(); time.Since(began) < 70*time.Second; time.Sleep(7 * time.Millisecond) {
			_, err := s.Client.Send(s.t.Context(), client.Message{Type: "shipment", Key: "1", Name: "payment", Body: []byte(`{"cents": 1}`)})
			s.Must(err)
		}
		busy := slices.IndexFunc(s.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == host })
		s.expect("under load", slices.Insert([]int{6, 5}, busy, 1)...)
		if now := s.pay("1"); now != host {
			s.t.Errorf("the busy actor moved from %s to %s", host, now)
		}
		time.Sleep(120 * time.Second)
		s.expect("afterwards", 4, 4, 4)
	})
}
