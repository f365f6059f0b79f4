package serve_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// These tests condemn every disk of a cluster at once, and follow docs/recovery.md.

// operator runs the keelhaul command.
type operator struct {
	t       *testing.T
	program string
}

func newOperator(t *testing.T) operator { return operator{t, clustertest.Build(t, "cmd/keelhaul")} }

// run returns what a command printed on both streams, with nothing typed in.
func (o operator) run(n *cluster.Node, args ...string) (string, error) {
	out, err := exec.Command(o.program, append([]string{"--url", n.URL}, args...)...).CombinedOutput()
	return string(out), err
}

func (o operator) refused(n *cluster.Node, why string, args ...string) string {
	o.t.Helper()
	out, err := o.run(n, args...)
	if err == nil {
		o.t.Fatalf("%v succeeded:\n%s", args, out)
	}
	must.Do(o.t, says(out, why))
	return out
}

// confirm asks for a plan, which it decodes, and then has it carried out.
func (o operator) confirm(n *cluster.Node, plan any, args ...string) {
	o.t.Helper()
	o.t.Log(o.refused(n, "not confirmed", args...))
	out, _ := o.run(n, append(args, "--json")...)
	var code struct{ Confirm string }
	if err := errors.Join(json.Unmarshal([]byte(out), &code), json.Unmarshal([]byte(out), plan)); err != nil {
		o.t.Fatalf("%v: %s", args, out)
	}
	if out, err := o.run(n, append(args, "--confirm", code.Confirm)...); err != nil {
		o.t.Fatalf("%v: %s", args, out)
	}
}

func (o operator) takeBack(n *cluster.Node) {
	o.t.Helper()
	o.confirm(n, new(any), "disk", "take-back", "--data", n.Data())
}

func (o operator) recover(c *cluster.Cluster) (plan api.Recovery) {
	o.t.Helper()
	eventually(o.t, func() error { return c.Nodes[0].Post(o.t.Context(), "/v1/cluster/recover", api.Recover{}, nil) })
	o.confirm(c.Nodes[0], &plan, "recover")
	awaitWhole(o.t, c)
	return plan
}

func killAll(c *cluster.Cluster) {
	for _, n := range c.Nodes {
		n.Pause() // so that none outlives another by an election
	}
	for _, n := range c.Nodes {
		n.Kill()
	}
}

func startAll(t *testing.T, c *cluster.Cluster) {
	for _, n := range c.Nodes {
		must.Do(t, n.Start())
	}
}

// condemn does to a stopped node's disk what a mistaken check would.
func condemn(t *testing.T, n *cluster.Node) {
	d, err := disk.Open(env.System(slog.New(slog.DiscardHandler)), n.Data(), n.Name)
	must.Do(t, err)
	d.Fail(fmt.Errorf("%w: by the word of a test", disk.ErrCorrupt))
	must.Do(t, d.Close())
}

// damage inverts a byte at a fraction of what is written in a node's last file of that kind.
func damage(t *testing.T, n *cluster.Node, pattern string, at float64) {
	paths, _ := filepath.Glob(filepath.Join(n.Data(), "store-v*", pattern))
	path := slices.Max(paths)
	data, err := os.ReadFile(path)
	must.Do(t, err)
	data[int(at*float64(len(bytes.TrimRight(data, "\x00"))))] ^= 0xff
	must.Do(t, os.WriteFile(path, data, 0o600))
}

// damageLog inverts a byte at a fraction of what is written in a node's log, over all of its segments.
func damageLog(t *testing.T, n *cluster.Node, at float64) {
	paths, _ := filepath.Glob(filepath.Join(n.Data(), "store-v*", "*.log"))
	written := func(data []byte) int { return len(bytes.TrimRight(data, "\x00")) }
	segments, total := make([][]byte, len(paths)), 0
	for i, path := range paths {
		data, err := os.ReadFile(path)
		must.Do(t, err)
		segments[i], total = data, total+written(data)
	}
	offset := int(at * float64(total))
	for i, data := range segments {
		if offset < written(data) {
			data[offset] ^= 0xff
			must.Do(t, os.WriteFile(paths[i], data, 0o600))
			return
		}
		offset -= written(data)
	}
	t.Fatal("the log is empty")
}

// awaitAllSetAside starts the nodes, as often as they exit, until each knows that all are in that state.
func awaitAllSetAside(t *testing.T, c *cluster.Cluster) {
	for _, n := range c.Nodes {
		eventually(t, func() error {
			startAll(t, c)
			var view api.Cluster
			if err := n.Get(t.Context(), "/v1/cluster", &view); err != nil || len(view.SetAside) == len(c.Nodes) {
				return err
			}
			return fmt.Errorf("%s sees only %v set aside", n.Name, view.SetAside)
		})
	}
}

// pay sends payments from several clients until crash returns. Its result checks that all
// which were acknowledged are there.
func pay(t *testing.T, c *cluster.Cluster, crash func()) (check func()) {
	ctx, stop := context.WithCancel(t.Context())
	acknowledged := make([]ident.Position, 16)
	var clients, warm sync.WaitGroup
	warm.Add(len(acknowledged))
	for i := range acknowledged {
		clients.Go(func() {
			warmed := sync.OnceFunc(warm.Done)
			for ctx.Err() == nil {
				send := api.Send{Type: "shipment", Key: fmt.Sprint("paid", i), Message: "payment", ID: fmt.Sprint(acknowledged[i]), Body: []byte(`{"cents": 1}`)}
				var answer api.BatchResults
				if c.Nodes[i%len(c.Nodes)].Post(ctx, "/v1/batch", api.Batch{Sends: []api.Send{send}}, &answer) == nil && answer.Results[0].Err == nil {
					acknowledged[i] = answer.Results[0].Ack.Position
				}
				if acknowledged[i] >= 50 {
					warmed()
				}
			}
		})
	}
	warm.Wait()
	crash()
	stop()
	clients.Wait()
	return func() {
		for i, want := range acknowledged {
			if got := position(t, c, fmt.Sprint("paid", i)); got != want && got != want+1 {
				t.Errorf("client %d had %d payments acknowledged, and %d are there", i, want, got)
			}
		}
	}
}

func position(t *testing.T, c *cluster.Cluster, shipment string) ident.Position {
	var state api.State
	eventually(t, func() error { return c.Nodes[0].Get(t.Context(), "/v1/actors/shipment/"+shipment, &state) })
	return state.Position
}

func TestDisksCondemnedByMistakeAreTakenBack(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	op, first := newOperator(t), c.Nodes[0]
	id := identity(t, first)
	checkPayments := pay(t, c, func() { killAll(c) })
	for _, n := range c.Nodes {
		condemn(t, n)
	}
	awaitAllSetAside(t, c)

	status, _ := op.run(first, "status")
	log, _ := os.ReadFile(first.Log)
	for source, text := range map[string]string{
		"/readyz": fmt.Sprint(first.Get(t.Context(), "/readyz", nil)),
		"status":  status,
		"doctor":  op.refused(first, "CRITICAL", "doctor"),
		"the log": string(log[bytes.Index(log, []byte("set the old data aside")):]),
	} {
		if t.Log(text); !strings.Contains(text, "keelhaul disk take-back") || strings.Contains(text, "keelhaul init") {
			t.Errorf("%s gives the wrong advice", source)
		}
	}
	op.refused(first, "no cluster may be founded", "init", "--nodes", "3")
	op.refused(first, "in use by another process", "disk", "take-back", "--data", first.Data())

	killAll(c)
	for _, n := range c.Nodes {
		op.takeBack(n)
	}
	must.Do(t, first.Start())
	awaitNotReady(t, first, "no old copy")
	startAll(t, c)
	awaitWhole(t, c)
	checkPayments()
	fees.audit(first)
	if identity(t, first) != id {
		t.Error("it came back as another disk")
	}
}

func TestOldCopyThatIsTakenBackIsStillFoundOut(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	op, n := newOperator(t), c.Nodes[0]
	n.Kill()
	must.Do(t, n.CopyDisk())
	must.Do(t, n.Start())
	awaitWhole(t, c)
	fees.send(n)
	n.Kill()
	must.Do(t, n.RestoreDisk())
	condemn(t, n)
	op.takeBack(n)
	must.Do(t, n.Start())
	leanOn(t, c, n, fees)
	must.Do(t, logged(n, "the disk is out of date"))
}

func TestRecoveryFromSoundDisksLosesNothing(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	const bulky = 12 // turns, which take several writes to copy
	for i := range bulky {
		body := fmt.Appendf(nil, `{"cents": 1, "note": %q}`, strings.Repeat("n", 900<<10))
		batch := api.Batch{Sends: []api.Send{{Type: "shipment", Key: "bulky", Message: "payment", ID: fmt.Sprint(i), Body: body}}}
		eventually(t, func() error {
			var answer api.BatchResults
			if err := c.Nodes[0].Post(t.Context(), "/v1/batch", batch, &answer); err != nil || answer.Results[0].Err == nil {
				return err
			}
			return answer.Results[0].Err
		})
	}
	checkPayments := pay(t, c, func() { killAll(c) })
	for _, n := range c.Nodes {
		condemn(t, n)
	}
	awaitAllSetAside(t, c)
	newOperator(t).recover(c)
	checkPayments()
	for from := 1; from <= bulky; from++ {
		var history struct{ Turns []struct{ Position int } }
		eventually(t, func() error {
			return c.Nodes[0].Get(t.Context(), fmt.Sprint("/v1/actors/shipment/bulky/history?limit=1&from=", from), &history)
		})
		if len(history.Turns) != 1 || history.Turns[0].Position != from {
			t.Errorf("turn %d of the history is %v", from, history.Turns)
		}
	}
	fees.audit(c.Nodes[1])
}

// flush has a restart move all rows into tables, once every replica has them.
func flush(t *testing.T, c *cluster.Cluster, fees *ledger) {
	fees.audit(c.Nodes[0])
	killAll(c)
	startAll(t, c)
	awaitWhole(t, c)
}

func TestDamagedLogsAreSalvagedUpToTheDamage(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	op := newOperator(t)
	flush(t, c, fees)
	before := fees.rounds
	for range 8 {
		fees.send(c.Nodes[0])
	}
	killAll(c)
	for i, n := range c.Nodes {
		damageLog(t, n, 0.3+0.2*float64(i))
	}
	awaitAllSetAside(t, c)
	c.Nodes[2].Kill()
	op.refused(c.Nodes[2], "is damaged", "disk", "take-back", "--data", c.Nodes[2].Data())
	awaitAllSetAside(t, c)

	for _, s := range op.recover(c).Shards {
		if s.SetAside == nil || !s.SetAside.Cut {
			t.Errorf("the plan does not say that shard %d lacks its last writes", s.Shard)
		}
	}
	total := 0
	for i := range shipments {
		got := int(position(t, c, fmt.Sprint(i)))
		if total += got; got <= before || got > fees.rounds {
			t.Errorf("shipment %d has %d of %d fees, of which %d were in tables", i, got, fees.rounds, before)
		}
	}
	t.Logf("%d of %d fees are back", total, shipments*fees.rounds)
}

// Each disk loses a block of a table. With one replica there is no other disk to make up for that.
func TestDamagedTablesCostOnlyWhatThePlanNames(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c, fees := start(t, cluster.Config{Nodes: nodes})
			op := newOperator(t)
			for range 8 {
				fees.send(c.Nodes[0])
			}
			flush(t, c, fees)
			killAll(c)
			for i, n := range c.Nodes {
				condemn(t, n)
				damageTurns(t, n, 0.48+0.02*float64(i)) // not the last block, which runs on into the next kind of row
			}
			if n := c.Nodes[0]; nodes == 1 {
				op.refused(n, "keelhaul disk set-aside", "disk", "take-back", "--data", n.Data())
				_, err := op.run(n, "disk", "set-aside", "--data", n.Data())
				must.Do(t, err)
			}
			awaitAllSetAside(t, c)
			report, err := op.run(c.Nodes[0], "disk", "inspect", "--data", c.Nodes[0].Data())
			t.Log(report)
			must.Do(t, errors.Join(err, says(report, "is damaged.")))

			plan, whole := op.recover(c), 0
			if nodes == 1 && !slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.SetAside.Unreadable > 0 }) {
				t.Error("the plan names no loss")
			}
			for i := range shipments {
				place, err := c.Placement(t.Context(), fmt.Sprint("shipment/", i))
				must.Do(t, err)
				named := slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.Shard == place.Shard && s.SetAside.Unreadable > 0 })
				if got := int(position(t, c, fmt.Sprint(i))); got == fees.rounds {
					whole++
				} else if got != 0 || !named {
					t.Errorf("shipment %d has %d of %d fees; the plan named its shard: %v", i, got, fees.rounds, named)
				}
			}
			if t.Logf("%d of %d shipments are whole", whole, shipments); whole < shipments/2 {
				t.Error("one block cost most of the data")
			} else if nodes == 1 && whole == shipments {
				t.Error("the damage missed the shipments")
			}
		})
	}
}

// damageTurns inverts a byte at a fraction of the rows that each turn leaves: its id.
// Elsewhere one block may hold a small row of nearly every one of so few actors.
//
// It goes by a condemned store's manifest. Its folder may also hold files
// that a merge had replaced, or was still writing, and whose damage harms nothing.
func damageTurns(t *testing.T, n *cluster.Node, at float64) {
	stores, err := disk.ListCondemned(vfs.Default, n.Data())
	must.Do(t, err)
	remains, err := stores[0].Open()
	must.Do(t, err)
	list, err := remains.Rows().NewIter(disk.Span{Start: []byte{disk.KindRunFile}, End: []byte{disk.KindRunFile + 1}})
	must.Do(t, err)
	var file string
	var rows []uint64
	var size int
	for ok := list.First(); ok; ok = list.Next() {
		name := fmt.Sprintf("%06d.run", binary.BigEndian.Uint64(list.Key()[1:]))
		listing, err := list.Value()
		must.Do(t, err)
		data, err := os.ReadFile(filepath.Join(stores[0].Path, name))
		must.Do(t, err)
		if offsets := keptIDsIn(listing, data); len(offsets) > len(rows) {
			file, rows, size = name, offsets, len(data)
		}
	}
	must.Do(t, list.Close())
	if remains.Close(); len(rows) == 0 {
		t.Fatal("no file has ids")
	}
	damage(t, n, file, float64(rows[int(at*float64(len(rows)))])/float64(size))
}

// keptIDsIn lists the offsets of a file's blocks, without its filters and indexes, if they hold the journal's second kind of row.
// See package runs for both formats.
func keptIDsIn(listing, file []byte) (offsets []uint64) {
	r := bytes.NewBuffer(listing)
	number := func() uint64 {
		n, _ := binary.ReadUvarint(r)
		return n
	}
	_, size, root, _, _ := number(), number(), number(), number(), number()
	if r.Bytes()[0] != disk.KindReceipt {
		return nil
	}
	const trailer = 5
	var at uint64
	for r = bytes.NewBuffer(file[size-root:]); r.Len() > trailer; {
		r.Next(int(number()))
		index, indexSize, filterSize := number(), number(), number()
		for ; at < index-filterSize; at++ {
			offsets = append(offsets, at)
		}
		at = index + indexSize
	}
	return offsets
}

func TestClusterOfOneTakesItsDiskBack(t *testing.T) {
	c, fees := start(t, cluster.Config{Nodes: 1})
	n := c.Nodes[0]
	n.Kill()
	condemn(t, n)
	must.Do(t, n.Start())
	awaitFailure(t, n, "keelhaul disk inspect")
	newOperator(t).takeBack(n)
	must.Do(t, n.Start())
	fees.audit(n)
}
