package test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

var backlog = flag.Int("backlog", 500_000, "the fees of each benchmark")

// fees are the same each time. They go to a million shipments, very unevenly.
func fees() []*kgo.Record {
	random, records := rand.New(rand.NewPCG(1, 1)), make([]*kgo.Record, *backlog)
	for i := range records {
		records[i] = record(fmt.Sprint("box-", random.IntN(32<<random.IntN(16))), fmt.Sprintf(`{"account":"customer-%d","cents":900}`, random.IntN(1000)))
	}
	return records
}

// sendDirectly has a source's room, and ids in sequence as it has. With the defaults it would be easier to keep up with.
func (w *world) sendDirectly(records []*kgo.Record) {
	c := must.Get(client.New(client.Config{URLs: w.urls(), MaxPendingBytes: 16 << 20}))
	defer c.Close()
	for i, r := range records {
		m := client.Message{Type: "shipment", Key: string(r.Key), Name: "customs_fee", Body: r.Value, ID: strconv.Itoa(i)}
		must.Do(w, c.Go(context.Background(), m, func(_ client.Ack, err error) { fatalOn(err) }))
	}
	must.Do(w, c.Flush(w.Context()))
}

var recordsTotal = regexp.MustCompile(`keelhaul_connect_records_total\S+ ([\d.e+]+)`)

// timeConnector reports the rate from a connector's first record to its last, and its own CPU time.
func (w *world) timeConnector(b *testing.B, config string, records int) {
	w.configure(servers + config)
	c, began := w.run(), time.Now()
	for done := 0; done < records; time.Sleep(20 * time.Millisecond) {
		if done == 0 {
			began = time.Now()
		}
		done = 0
		for _, match := range recordsTotal.FindAllStringSubmatch(c.get("/metrics"), -1) {
			done += int(must.Get(strconv.ParseFloat(match[1], 64)))
		}
	}
	b.ReportMetric(float64(records)/time.Since(began).Seconds(), "records/s")
	c.stop()
	b.ReportMetric(float64((c.ProcessState.UserTime()+c.ProcessState.SystemTime()).Microseconds())/float64(records), "cpu-µs/record")
}

// Each run has three fresh nodes. Give -benchtime 1x.
func BenchmarkRate(b *testing.B) {
	records := fees()
	bench := func(name string, f func(*testing.B, *world)) {
		b.Run(name, func(b *testing.B) {
			f(b, worldOf(b, sharedBroker(), cluster.Config{Nodes: 3}))
			b.ReportMetric(0, "ns/op")
		})
	}
	bench("client", func(b *testing.B, w *world) {
		began := time.Now()
		w.sendDirectly(records)
		b.ReportMetric(float64(len(records))/time.Since(began).Seconds(), "records/s")
	})
	bench("source", func(b *testing.B, w *world) {
		for some := range slices.Chunk(fees(), 2000) {
			w.produce(some...)
		}
		w.timeConnector(b, strings.Replace(paymentsIn, "payment", "customs_fee", 1), len(records))
	})
	for name, sink := range map[string]string{"postgres": strings.Replace(toPostgres, ", account, gate", "", 1), "topic": toTopic} {
		bench(name, func(b *testing.B, w *world) {
			w.configure(servers + "sinks:\n" + sink)
			w.pay("first", 1)
			c := w.run()
			c.says(`:1/1"} 1`+"\n# HELP keelhaul_connect_troubles", "ready\n") // so it has a cursor, and will get turns
			c.stop()
			w.sendDirectly(records)
			w.timeConnector(b, "sinks:\n"+sink, len(records))
		})
	}
}
