package client_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/standin"
)

// The bad node keeps changing, so detours begin, fail and end while pipelines are in flight by
// the old way. Frozen nodes apply their copies late, and some answers are lost.
func TestOrderAcrossDetours(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) { wanderingFault(w, seed) })
		})
	}
}

func wanderingFault(w *world, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	w.warm()
	w.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: 5 * time.Millisecond})
	var bad, answers atomic.Int64
	w.Play(standin.Script{
		Before: func(node int, _ *api.Send) *api.Error {
			if int64(node) != bad.Load() {
				return nil
			} else if seed%2 == 0 {
				return standin.Hang
			}
			return scripted(api.CodeUnavailable)
		},
		After: func(_ *api.Send, r *api.Result) {
			if answers.Add(1)%97 == 0 {
				*r = api.Result{Err: scripted(api.CodeUnavailable)}
			}
		},
	})

	lines, serial := map[string][]*sent{}, 0
	for range 8 {
		bad.Store(int64(random.IntN(standin.Nodes + 1)))
		for range 25 {
			key := keyOn(random.IntN(4), random.IntN(3))
			for range []int{1, 1, 3, 40}[random.IntN(4)] {
				serial++
				lines[key] = append(lines[key], w.send(w.Context(), key, strconv.Itoa(serial), client.InOrderNew))
			}
			if node := standin.IP(random.IntN(standin.Nodes)); random.IntN(40) == 0 {
				w.Net.Freeze(node)
				time.AfterFunc(3*time.Second, func() { w.Net.Thaw(node) })
			}
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		}
	}
	bad.Store(-1)
	for _, line := range lines {
		for i, s := range line {
			if got := s.want(nil).ack.Position; int(got) != i+1 {
				w.Fatalf("message %s was told position %d, want %d", s.id, got, i+1)
			}
		}
	}
	time.Sleep(time.Minute) // for any stray copy to land
	for key, line := range lines {
		var ids []string
		for _, s := range line {
			ids = append(ids, s.id)
		}
		w.wantTurns(key, ids...)
	}
}

// One host has failed a request, so its shard goes by another node. That reports the slow host's waits.
func TestDetourDelaysNoActorOfTheNodeThatItGoesBy(t *testing.T) {
	const trip, slowHost = 40 * time.Millisecond, 1
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.SetConditions(memnet.Conditions{Delay: trip / 2})
		w.Play(standin.Script{
			Before: func(node int, _ *api.Send) *api.Error {
				if node == slowHost {
					return scripted(api.CodeUnavailable)
				}
				return nil
			},
			After: func(s *api.Send, r *api.Result) {
				if standin.HostOf(s.Actor()) == slowHost {
					r.Waited = 400 * time.Millisecond
				}
			},
		})
		w.send(w.Context(), keyOn(slowHost, 0), "a", client.InOrder).want(nil)
		var detoured, others []*sent
		for i := range 2000 {
			detoured = append(detoured, w.send(w.Context(), keyOn(slowHost, 1000+i), "a", client.InOrder))
			others = append(others, w.send(w.Context(), keyOn(0, 1000+i), "a", client.InOrder))
			others = append(others, w.send(w.Context(), keyOn(2, 1000+i), "a", client.InOrder))
			time.Sleep(time.Millisecond)
		}
		for _, s := range others {
			s.want(nil).within(5 * trip)
		}
		for _, s := range detoured {
			s.want(nil)
		}
	})
}

// badLinks is a node that answers its clients, and that the routes go on naming as a
// host, but that can do nothing for them. The other nodes reach its shards.
func badLinks(bad int, seen *tally) standin.Script {
	return standin.Script{Request: seen.count, Before: func(node int, _ *api.Send) *api.Error {
		if node == bad {
			return standin.Hang
		}
		return nil
	}}
}

// stream sends 100 messages a second to a shard's actors, most of them to a few, and returns them by actor.
func (w *world) stream(shards []int, d time.Duration) map[string][]*sent {
	all := map[string][]*sent{}
	for i := range int(d / (10 * time.Millisecond)) {
		key := keyOn(shards[i%len(shards)], []int{i % 4, i % 100}[i/7%2])
		all[key] = append(all[key], w.send(w.Context(), key, strconv.Itoa(i), client.InOrder))
		time.Sleep(10 * time.Millisecond)
	}
	return all
}

func TestBugGoClientWaitsBehindBadLinks(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		var seen tally
		w.Play(badLinks(1, &seen))
		all := w.stream([]int{1, 4, 7}, 30*time.Second)
		w.Play(standin.Script{Request: seen.count})
		var longest time.Duration
		for key, line := range all {
			var ids []string
			for _, s := range line {
				longest, ids = max(longest, s.want(nil).took), append(ids, s.id)
			}
			w.wantTurns(key, ids...)
		}
		if longest > 5*time.Second {
			w.Errorf("a message waited for %v, though two nodes of three would have taken it at once", longest)
		}
		t.Log(longest)

		// Once the links are mended, the detour ends.
		for i := range 20 {
			seen.take()
			w.send(w.Context(), keyOn(1, 0), "later"+strconv.Itoa(i), client.InOrder).want(nil)
			time.Sleep(time.Second)
		}
		if byNode, n := seen.take(); byNode[1] != n {
			w.Errorf("20 s after the fault, the requests still went to %v", byNode)
		}
	})
}
