package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/ledger"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// BenchmarkMillion compares a book of a million entries with one of ten, on three
// real processes. A turn gets, puts, counts and scans, at a random key. The two
// books take turns, so that a busy machine slows both alike:
//
//	go test ./internal/ops/chaos/ledger -run - -bench Million -benchtime 10x
func BenchmarkMillion(b *testing.B) {
	const alone, together = 200, 5000
	running := clustertest.Start(b, cluster.Config{Program: clustertest.Build(b, "test/testbed"), Shards: 1})
	c, err := client.New(client.Config{URLs: []string{running.Nodes[0].URL}, Types: []actor.Definition{ledger.Books}})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()

	ids := 0
	send := func(count int, encode func(id string) (client.Message, error)) time.Duration {
		start := time.Now()
		for range count {
			ids++
			m, err := encode(fmt.Sprint(ids))
			if m.Ordering = client.InOrderNew; err == nil {
				err = c.Go(b.Context(), m, func(_ client.Ack, err error) {
					if err != nil {
						b.Error(err)
					}
				})
			}
			if err != nil {
				b.Fatal(err)
			}
		}
		if err := c.Flush(b.Context()); err != nil {
			b.Fatal(err)
		}
		return time.Since(start)
	}
	books := []*struct {
		key              key
		size             int
		latencies, burst []time.Duration
	}{{key: "ten", size: 10}, {key: "million", size: 1_000_000}}
	for _, book := range books {
		for first := 0; first < book.size; first += 5000 {
			send(1, func(id string) (client.Message, error) {
				return client.Encode(c, id, book.key, ledger.Fill{First: first, Count: min(5000, book.size)})
			})
		}
	}

	for b.Loop() {
		for _, book := range books {
			post := func(id string) (client.Message, error) {
				return client.EncodeQuestion(c, id, book.key, ledger.Post{Key: ledger.Numbered(rand.IntN(book.size)), Amount: 1})
			}
			for range alone {
				book.latencies = append(book.latencies, send(1, post))
			}
			book.burst = append(book.burst, send(together, post))
		}
	}
	for _, book := range books {
		slices.Sort(book.latencies)
		slices.Sort(book.burst)
		b.ReportMetric(book.latencies[len(book.latencies)/2].Seconds()*1000, string(book.key)+"-p50-ms")
		b.ReportMetric(book.latencies[len(book.latencies)*99/100].Seconds()*1000, string(book.key)+"-p99-ms")
		b.ReportMetric(together/book.burst[len(book.burst)/2].Seconds(), string(book.key)+"-turns/s")
		b.ReportMetric(send(1, func(id string) (client.Message, error) {
			return client.Encode(c, id, book.key, ledger.Close{})
		}).Seconds()*1000, string(book.key)+"-end-ms")
	}
}
