//go:build unix

package journal_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// BenchmarkManyIDs gives one actor more and more ids to keep for life. At each size a new
// host takes over, and the actor gets 200,000 new ones. It times the host's part in those
// turns: the search for the id, and the rows. The store has a sixteenth of its usual memory.
func BenchmarkManyIDs(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	b.Run("random", func(b *testing.B) {
		benchmarkManyIDs(b, func(int) string { return fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()) })
	})
	b.Run("rising", func(b *testing.B) { // from ten sources
		benchmarkManyIDs(b, func(n int) string { return fmt.Sprintf("carrier-%d-%022d", n%10, n) })
	})
}

func benchmarkManyIDs(b *testing.B, id func(n int) string) {
	const turns, first, last = 200_000, 2_000, 50_000
	d, err := disk.Open(env.System(slog.New(slog.DiscardHandler)), b.TempDir(), "bench", disk.WithMemory(64<<20))
	check(b, err)
	defer d.Close()
	log := &soloLog{b: b, db: d.DB}
	takeOver := func() *journal.Actor {
		s, err := journal.Fence(b.Context(), journal.Config{Log: log, DB: d.DB, Node: "n1", Retention: week, Fail: d.Fail})
		check(b, err)
		a, err := s.Activate(box)
		check(b, err)
		return a
	}
	sent := 0
	send := func(a *journal.Actor, search bool) time.Duration {
		t := &journal.Turn{Record: &pb.Record{Id: id(sent), Message: "payment"}, KeepID: true}
		start := time.Now()
		if search {
			if r, err := a.Receipt(t.Record.Id); r != nil || err != nil {
				b.Fatalf("a new id got %v, %v", r, err)
			}
		}
		draft, err := a.Prepare(t)
		took := time.Since(start)
		check(b, err)
		draft.Append(func(err error) { check(b, err) })
		if sent++; sent%64 == 0 {
			log.drain()
		}
		for sent%1024 == 0 && d.DB.Stats().Compacting {
			time.Sleep(5 * time.Millisecond)
		}
		return took
	}
	for _, ids := range []int{400_000, 1_000_000, 3_000_000, 6_000_000} {
		for a := takeOver(); sent < ids; {
			send(a, false)
		}
		log.drain()
		b.Run(fmt.Sprint(ids), func(b *testing.B) {
			before, a := heap(), takeOver()
			var early, late time.Duration
			for i := range turns {
				if took := send(a, true); i < first {
					early += took
				} else if i >= turns-last {
					late += took
				}
			}
			log.drain()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(early.Seconds()*1e6/first, "first-µs/turn")
			b.ReportMetric(late.Seconds()*1e6/last, "last-µs/turn")
			b.ReportMetric((heap()-before)/(1<<20), "heap-MiB")
			runtime.KeepAlive(a)
		})
	}
}

func heap() float64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}
