package client_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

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
