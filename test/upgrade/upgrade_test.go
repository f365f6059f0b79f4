// Package upgrade_test takes real processes through upgrades under load: rolling ones, and the planned stop from each release.
package upgrade_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

const (
	tallies  = 30
	addEvery = 5 * time.Millisecond
	// patience is generous, because a busy machine must not fail a test.
	patience = 2 * time.Minute
)

type run struct {
	*cluster.Cluster
	t       *testing.T
	client  *client.Client
	acked   [tallies]atomic.Int64
	watched [tallies]atomic.Int64
}

func tally(i int) string { return fmt.Sprint("t", i%tallies) }

func TestRollingUpgrade(t *testing.T) {
	before, after := clustertest.Build(t, "test/upgrade/before"), buildOnNextVersion(t, "./after")
	r := &run{t: t, Cluster: clustertest.Start(t, cluster.Config{Program: before, Shards: 8})}
	var err error
	r.client, err = client.New(client.Config{URLs: []string{r.Nodes[0].URL, r.Nodes[1].URL, r.Nodes[2].URL}})
	r.must(err)
	defer r.client.Close()
	var watching, adding sync.WaitGroup
	watchCtx, stopWatching := context.WithCancel(t.Context())
	addCtx, stopAdding := context.WithCancel(t.Context())
	defer func() { stopAdding(); stopWatching(); r.client.Close(); adding.Wait(); watching.Wait() }()
	for i := range tallies {
		watching.Go(func() { r.watch(watchCtx, i) })
	}
	adding.Go(func() { r.add(addCtx) })
	r.letWork()

	// The first node is upgraded, and writes new state. Then it dies, which leaves
	// that state, and its new kinds of mail and timer, to the old program.
	first, old := r.Nodes[0], r.Nodes[1]
	r.replace(first, after)
	// A whole cluster need not have handed it a shard yet: none goes to a node that is starved or late.
	r.await("the new program to write a tally", func() bool { return r.hasRung(first) })
	r.letWork()
	first.Kill()
	r.await("an old host to refuse newer state", func() bool {
		for i := range tallies {
			if err := old.Get(t.Context(), "/v1/actors/tally/"+tally(i), nil); err != nil && strings.Contains(err.Error(), "too old") {
				return true
			}
		}
		return false
	})
	r.await("newer mail to be parked", func() bool { return r.parked(old) > 0 })
	t.Logf("halfway, the old nodes have parked %d messages or more", r.parked(old))
	r.must(first.Start())
	r.must(r.AwaitWhole(t.Context()))

	r.replace(r.Nodes[1], after)
	r.letWork()
	if version := r.version(); version != journal.Version {
		t.Errorf("with an old node left, the cluster is at version %d", version)
	}
	r.Nodes[2].Env = []string{fmt.Sprint("KEELHAUL_CLUSTER_VERSION=", journal.Version)}
	r.replace(r.Nodes[2], after)
	r.letWork()
	if version := r.version(); version != journal.Version {
		t.Errorf("with a node that holds it back, the cluster is at version %d", version)
	}
	r.Nodes[2].Env = nil
	r.replace(r.Nodes[2], after)
	upgraded := time.Now()
	r.await("the cluster version to rise", func() bool { return r.version() == journal.Version+1 })
	r.letWork()

	stopAdding()
	adding.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	r.must(r.client.Flush(ctx))
	_, err = r.client.Send(ctx, client.Message{Type: "tally", Key: tally(0), Name: "note", ID: "note", Body: []byte("{}")})
	r.must(err)
	r.await("every count to add up, with no operator", func() bool { return r.addsUp(ctx) && r.parked(first) == 0 })
	t.Logf("%d adds, each echoed twice, add up %v after the last node was whole", r.sum(), time.Since(upgraded).Round(time.Millisecond))
}

// buildOnNextVersion builds a program on a Keelhaul that speaks one more cluster version than this.
func buildOnNextVersion(t *testing.T, pkg string) string {
	t.Helper()
	const file = "../../internal/journal/version.go"
	source, err := os.ReadFile(file)
	must(t, err)
	dir := t.TempDir()
	raised, overlay, program := filepath.Join(dir, "version.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "program")
	source = bytes.Replace(source, fmt.Append(nil, "\tVersion = ", journal.Version), fmt.Append(nil, "\tVersion = ", journal.Version+1), 1)
	must(t, os.WriteFile(raised, source, 0o644))
	must(t, os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, file, raised), 0o644))
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", program, pkg).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

func (r *run) add(ctx context.Context) {
	ticker := time.NewTicker(addEvery)
	defer ticker.Stop()
	for i := 0; ctx.Err() == nil; i++ {
		<-ticker.C
		m := client.Message{Type: "tally", Key: tally(i), Name: "add", ID: fmt.Sprint(i), Body: fmt.Appendf(nil, `{"Tell": %q}`, tally(i+1))}
		done := func(_ client.Ack, err error) {
			if err == nil {
				r.acked[i%tallies].Add(1)
			} else if !errors.Is(err, client.ErrClosed) {
				r.t.Errorf("add %d: %v", i, err)
			}
		}
		if err := r.client.Go(r.t.Context(), m, done); err != nil {
			done(client.Ack{}, err)
		}
	}
}

func (r *run) watch(ctx context.Context, i int) {
	for turn, err := range r.client.Watch(ctx, "tally", tally(i), 1) {
		if ctx.Err() == nil && (err != nil || int64(turn.Position) != r.watched[i].Add(1) || turn.Outcome != api.Applied) {
			r.t.Errorf("the watcher of %s got %+v, %v", tally(i), turn, err)
		}
	}
}

// addsUp reports whether each tally has its own adds, an echo of each of those and
// of its neighbour's, and a watcher that has seen them all.
func (r *run) addsUp(ctx context.Context) bool {
	for i := range tallies {
		read, err := r.client.Read(ctx, "tally", tally(i))
		r.must(err)
		var state struct{ Counts map[string]int64 }
		r.must(json.Unmarshal(read.State, &state))
		adds, echoes := r.acked[i].Load(), state.Counts["echo"]+state.Counts["ring"]
		want := adds + r.acked[(i+tallies-1)%tallies].Load()
		if state.Counts["add"] != adds || echoes > want {
			r.t.Fatalf("%s has %v, and should have %d adds and %d echoes", tally(i), state.Counts, adds, want)
		}
		if echoes < want || r.watched[i].Load() != int64(read.Position) {
			return false
		}
	}
	return true
}

func (r *run) replace(n *cluster.Node, program string) {
	r.t.Helper()
	r.must(n.Terminate(r.t.Context()))
	n.Program = program
	r.must(n.Start())
	r.must(r.AwaitWhole(r.t.Context()))
}

// letWork waits until every tally has taken some more adds.
func (r *run) letWork() {
	r.t.Helper()
	var target [tallies]int64
	for i := range target {
		target[i] = r.acked[i].Load() + 10
	}
	for i := range target {
		r.await(tally(i)+" to take more adds", func() bool { return r.acked[i].Load() >= target[i] })
	}
}

func (r *run) sum() (n int64) {
	for i := range r.acked {
		n += r.acked[i].Load()
	}
	return n
}

func (r *run) parked(n *cluster.Node) int {
	var list api.StuckList
	r.must(n.Get(r.t.Context(), "/v1/parked", &list))
	return len(list.Messages)
}

// hasRung reports whether some tally has counted a ring, which only the new program can.
func (r *run) hasRung(n *cluster.Node) bool {
	for i := range tallies {
		var read struct {
			State struct{ Counts map[string]int64 }
		}
		if n.Get(r.t.Context(), "/v1/actors/tally/"+tally(i), &read) == nil && read.State.Counts["ring"] > 0 {
			return true
		}
	}
	return false
}

func (r *run) version() uint32 {
	var view api.Cluster
	r.must(r.Nodes[0].Get(r.t.Context(), "/v1/cluster", &view))
	return view.Version
}

func (r *run) await(what string, done func() bool) {
	r.t.Helper()
	await(r.t, what, done)
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("waited %v for %s", patience, what)
		}
	}
}

func (r *run) must(err error) {
	r.t.Helper()
	must(r.t, err)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
