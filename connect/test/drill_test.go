package test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

var (
	rounds = flag.Int("rounds", 1, "how often the drill has each fault")
	seed   = flag.Uint64("seed", 1, "of the drill's fees, and of the order of its faults")
	rate   = flag.Int("rate", 1000, "the drill's fees a second")
)

// books is what the drill has put in the topic.
type books struct {
	fees    map[string][]int64 // each shipment's cents, in order; no two fees have the same
	charges map[string][]int64 // each account's
	bad     map[string]bool    // the values that must become dead letters
	records int
}

// produce writes fees until it is told to stop. A few shipments get most, so that their order is at stake.
func (b *books) produce(w *world, stop *atomic.Bool) {
	random, tick := rand.New(rand.NewPCG(*seed, 1)), time.Tick(10*time.Millisecond)
	for ; !stop.Load(); <-tick {
		for range *rate / 100 {
			b.records++
			key, account, cents := fmt.Sprint("box-", random.IntN(1<<random.IntN(10))), fmt.Sprint("customer-", random.IntN(50)), int64(b.records)
			r := record(key, fmt.Sprintf(`{"account":%q,"cents":%d}`, account, cents))
			if spoilers := []string{`"cents":-`, `"euros":`, `"cents"`}; random.IntN(200) == 0 {
				r.Value = []byte(strings.Replace(string(r.Value), `"cents":`, spoilers[random.IntN(3)], 1))
				b.bad[string(r.Value)] = true
			} else {
				b.fees[key], b.charges[account] = append(b.fees[key], cents), append(b.charges[account], cents)
			}
			r.Topic = w.topic("in")
			w.kafka.client.Produce(w.Context(), r, nil) // one that failed would be missing from the committed offsets
		}
	}
}

func totals(cents map[string][]int64) (rows [][]any) {
	for _, key := range slices.Sorted(maps.Keys(cents)) {
		var sum int64
		for _, c := range cents[key] {
			sum += c
		}
		rows = append(rows, []any{key, len(cents[key]), sum})
	}
	return rows
}

func TestEveryFeeReachesItsRowThroughFaults(t *testing.T) {
	t.Parallel()
	kafka := ownBroker(t)
	w := worldOf(t, kafka, cluster.Config{Nodes: 3, Shards: 6})
	w.configure(servers + strings.Replace(paymentsIn, "payment", "customs_fee", 1) + "sinks:\n" + toPostgres + "  parts: 2\n" + toTopic)
	connectors := []*connector{w.run(), w.run()}
	for _, c := range connectors {
		c.says("ready\n")
	}
	cursors := w.followTopic("keelhaul-connect." + w.name + "-topic.cursors")
	eventually(t, true, func() any { // from here on the topic gets every turn, and no copy
		return slices.ContainsFunc(cursors(), func(r *kgo.Record) bool { return r.Value != nil })
	})

	b := &books{fees: map[string][]int64{}, charges: map[string][]int64{}, bad: map[string]bool{}}
	var stop atomic.Bool
	var producing sync.WaitGroup
	producing.Go(func() { b.produce(w, &stop) })
	defer stop.Store(true)
	w.inflictFaults(connectors)
	stop.Store(true)
	producing.Wait()

	w.wantCommitted(b.records)
	w.wantRows(`SELECT key, state->>'fees', state->>'fees_cents' FROM keelhaul.shipment ORDER BY key`, totals(b.fees))
	w.wantRows(`SELECT key, state->>'charges', state->>'charged_cents' FROM keelhaul.account ORDER BY key`, totals(b.charges))
	t.Logf("PostgreSQL has the right count and sum for each of %d shipments and %d accounts", len(b.fees), len(b.charges))

	turns, fees := w.follow("out"), b.records-len(b.bad)
	out := func() []*kgo.Record {
		return slices.DeleteFunc(slices.Clone(turns()), func(r *kgo.Record) bool { return bytes.Contains(r.Value, []byte(`"outcome":"refused"`)) })
	}
	eventually(t, fees, func() any { return len(out()) })
	seen := map[string]int{}
	for _, r := range out() {
		var turn api.FeedTurn
		var fee freight.CustomsFee
		must.Do(t, json.Unmarshal(r.Value, &turn))
		must.Do(t, json.Unmarshal(turn.Body, &fee))
		if due := b.fees[turn.Key][seen[turn.Key]]; fee.Cents != due {
			t.Fatalf("turn %d of %s has the fee %d, where the topic had %d", turn.Position, turn.Key, fee.Cents, due)
		}
		seen[turn.Key]++
	}
	t.Logf("each of %d fees was applied once, in its key's order, and is once in the feed's topic", fees)

	dead := w.follow("dead")
	eventually(t, b.bad, func() any {
		values := map[string]bool{}
		for _, r := range dead() {
			values[string(r.Value)] = true
		}
		return values
	})
	t.Logf("the %d bad records, and no others, are among %d dead letters", len(b.bad), len(dead()))
}

func (w *world) inflictFaults(connectors []*connector) {
	random := rand.New(rand.NewPCG(*seed, 2))
	restart := func(signal syscall.Signal, some ...*connector) {
		for _, c := range some {
			_ = c.end(signal)
		}
		for _, c := range some {
			c.start()
		}
	}
	killNodes := func(nodes ...*cluster.Node) {
		for _, n := range nodes {
			n.Kill()
		}
		time.Sleep(2 * time.Second)
		for _, n := range nodes {
			must.Do(w, n.Start())
		}
	}
	faults := map[string]func(){
		"kill a node":          func() { killNodes(w.Nodes[random.IntN(3)]) },
		"kill all nodes":       func() { killNodes(w.Nodes...) },
		"stop a connector":     func() { restart(syscall.SIGTERM, connectors[random.IntN(2)]) },
		"kill both connectors": func() { restart(syscall.SIGKILL, connectors...) },
		"kill the broker":      func() { _ = w.kafka.end(syscall.SIGKILL); w.kafka.start() },
		"end PostgreSQL's sessions": func() {
			w.wantRows(`SELECT count(pg_terminate_backend(pid)) > 0 FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()`, "[[true]]")
		},
		"kill a node, and freeze a connector that waits for it until the other has its work": func() {
			c, n := connectors[random.IntN(2)], w.Nodes[random.IntN(3)]
			n.Kill()
			time.Sleep(200 * time.Millisecond)
			must.Do(w, c.Process.Signal(syscall.SIGSTOP))
			must.Do(w, n.Start())
			time.Sleep(7 * time.Second)
			must.Do(w, c.Process.Signal(syscall.SIGCONT))
		},
	}
	began := time.Now()
	for range *rounds {
		names := slices.Sorted(maps.Keys(faults))
		for _, i := range random.Perm(len(names)) {
			// Each fault is to meet fees on their way.
			const charges = `SELECT sum(position)::bigint FROM keelhaul.account`
			offsets, rows := w.committed(), fmt.Sprint(w.sql(charges))
			eventually(w, true, func() any { return w.committed() > offsets && fmt.Sprint(w.sql(charges)) != rows })
			w.Logf("%3.0f s, %7d records: %s", time.Since(began).Seconds(), w.committed(), names[i])
			faults[names[i]]()
		}
	}
}
