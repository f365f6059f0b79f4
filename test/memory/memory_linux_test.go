package memory_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// bystand has a small send and a small read served.
func (w *world) bystand() {
	w.insist(message("bystander", "touch", time.Now().String(), touch{}))
	w.until("a small read", func(n *cluster.Node) bool { return n.Get(w.t.Context(), "/v1/actors/crate/bystander", nil) == nil })
}

// One small batch asks a thousand times for a reply that is on the disk.
func TestRepeatedLargeReplies(t *testing.T) {
	within(t, func(w *world) {
		send := message("x", "export", "e", export{Bytes: mib})
		w.insist(send)
		together(6, func(i int) { w.post(w.Nodes[i%3], many(1000, func(int) api.Send { return send })) })
		w.bystand()
	})
}

func TestLargeRepliesOfManyActors(t *testing.T) {
	within(t, func(w *world) {
		w.insist(many(300, func(i int) api.Send { return message(i, "export", "e", export{mib, i}) })...)
	})
}

func TestSlowReadersOfALargeState(t *testing.T) {
	within(t, func(w *world) {
		w.insist(message("x", "fill", "f", fill{Bytes: 4 * mib}))
		w.stall(400, "GET /v1/actors/crate/x", "\r\n")
		w.bystand()
	})
}

func TestSlowReadersOfALargeHistory(t *testing.T) {
	within(t, func(w *world) {
		for i := range 30 {
			w.insist(message("x", "touch", fmt.Sprint(i), touch{noise(mib+nearly, i)}))
		}
		w.stall(100, "GET /v1/actors/crate/x/history", "\r\n")
		w.stall(100, "GET /v1/actors/crate/x/watch?from=1", "\r\n")
		w.bystand()
	})
}

func TestTimersOfLargeActors(t *testing.T) {
	within(t, func(w *world) {
		const crates = 300
		began := time.Now()
		w.insist(many(crates, func(i int) api.Send { return message(i, "fill", "f", fill{mib, i}) })...)
		at := time.Now().Add(time.Since(began)) // to set them takes about as long
		w.insist(many(crates, func(i int) api.Send { return message(i, "arm", "a", arm{at.UnixMilli(), 100 << 10}) })...)
		time.Sleep(time.Until(at))
		w.bystand()
		w.awaitTouches(crates, 1)
	})
}

func TestLargeMail(t *testing.T) {
	within(t, func(w *world) {
		const senders, receivers = 50, 7
		var to []actor.Key[crate]
		for i := range receivers {
			to = append(to, actor.Key[crate](fmt.Sprint(i)))
		}
		w.insist(many(senders, func(i int) api.Send { return message(fmt.Sprint("s", i), "scatter", "s", scatter{to, mib + nearly}) })...)
		w.awaitTouches(receivers, senders)
	})
}

func TestLargestTurns(t *testing.T) {
	within(t, func(w *world) {
		const crates, size = 12, limits.Output + nearly
		w.insist(many(crates, func(i int) api.Send { return message(i, "fill", "f", fill{size, i}) })...)
		w.insist(many(crates, func(i int) api.Send { return message(i, "touch", "t", touch{}) })...)
		w.insist(many(crates, func(i int) api.Send { return message(fmt.Sprint("e", i), "export", "e", export{size, i}) })...)
		together(crates, func(i int) {
			w.until("a large read", func(n *cluster.Node) bool { return n.Get(t.Context(), fmt.Sprint("/v1/actors/crate/", i), nil) == nil })
		})
	})
}

func TestLargestBatches(t *testing.T) {
	within(t, func(w *world) {
		batch := func(id int) []api.Send {
			return many(api.MaxBatchBytes/mib, func(i int) api.Send { return message(i, "touch", fmt.Sprint(id), touch{noise(mib+nearly, i)}) })
		}
		w.until("a whole batch", func(n *cluster.Node) bool {
			applied := 0
			for _, r := range w.post(n, batch(-1)) {
				if r.Status == 200 {
					applied++
				}
			}
			return applied == api.MaxBatchBytes/mib
		})
		together(12, func(i int) { w.insist(batch(i)...) })
	})
}

func TestManyConnections(t *testing.T) {
	within(t, func(w *world) {
		w.stall(1000, "GET /v1/actors/crate/x/watch", "\r\n")
		w.stall(1000, "POST /v1/batch", fmt.Sprint("Content-Length: ", mib, "\r\n\r\n", strings.Repeat(" ", 100<<10)))
	})
}

func TestManyConnectionsWithLargeHeads(t *testing.T) {
	within(t, func(w *world) {
		var tiny strings.Builder
		for i := 0; tiny.Len() < 15<<10; i++ {
			fmt.Fprintf(&tiny, "%x:\r\n", i)
		}
		w.stall(2000, "GET /v1/actors/crate/x/watch", tiny.String()+"\r\n")
		w.stall(2000, "GET /v1/actors/crate/x/watch", "X: "+strings.Repeat("x", 15<<10)+"\r\n\r\n")
	})
}

// Each version lies in a table of its own, and a compaction opens a dozen of those at once.
func TestLargestStateRewritten(t *testing.T) {
	within(t, func(w *world) {
		for i := range 40 {
			w.insist(message("x", "fill", fmt.Sprint(i), fill{limits.Output + nearly, i}))
		}
	})
}

// Each entry is a flush of its own. A node that returns gets them as fast as it asks.
func TestCatchingUpOnLargeEntries(t *testing.T) {
	const limit, crates = 256, 60
	run(t, limit, false, func(w *world) {
		returning, other := w.Nodes[2], w.Nodes[1]
		returning.Kill()
		w.insist(many(crates, func(i int) api.Send { return message(i, "fill", "f", fill{7 * mib, i}) })...)
		must.Do(t, returning.Start())
		w.checkPeak(other, limit)
		other.Kill() // so that no shard answers until it has caught up
		w.awaitTouches(crates, 0)
		must.Do(t, other.Start())
		must.Do(t, w.AwaitWhole(t.Context()))
	})
}

// The handler has given no sign of what it is about to do.
func TestRepliesThatAreSuddenlyLarge(t *testing.T) {
	within(t, func(w *world) {
		w.insist(many(1000, func(i int) api.Send { return message(i, "export", "small", export{}) })...)
		w.insist(many(60, func(i int) api.Send { return message(i, "export", "large", export{4 * mib, i}) })...)
	})
}

// And it is slow, so that any number of its runs may be under way.
func TestSlowRepliesThatAreSuddenlyLarge(t *testing.T) {
	within(t, func(w *world) {
		w.insist(many(1000, func(i int) api.Send { return message(i, "recite", "small", recite{}) })...)
		w.insist(many(120, func(i int) api.Send { return message(i, "recite", "large", recite{4 * mib}) })...)
	})
}

func TestEverythingAtOnce(t *testing.T) {
	for _, limit := range []int{256, 768} {
		t.Run(fmt.Sprint(limit, "MiB"), func(t *testing.T) {
			run(t, limit, true, func(w *world) {
				w.insist(message("x", "fill", "f", fill{Bytes: mib}))
				w.stall(800, "GET /v1/actors/crate/x/watch", "\r\n")
				w.stall(10, "GET /v1/actors/crate/x", "\r\n")
				const crates = 100
				kinds := []func(i int) api.Send{
					func(i int) api.Send { return message(i, "fill", "f", fill{mib, i}) },
					func(i int) api.Send { return message(i, "export", "e", export{mib, i}) },
					func(i int) api.Send { return message(i, "arm", "a", arm{Bytes: mib / 2}) },
					func(i int) api.Send { return message(i, "touch", "t", touch{noise(100<<10, i)}) },
					func(i int) api.Send {
						return message(fmt.Sprint("s", i), "scatter", "s", scatter{[]actor.Key[crate]{actor.Key[crate](fmt.Sprint(i))}, mib / 2})
					},
				}
				together(len(kinds), func(i int) { w.insist(many(crates, kinds[i])...) })
				w.awaitTouches(crates, 3)
			})
		})
	}
}
