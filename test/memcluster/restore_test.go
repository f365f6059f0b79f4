package memcluster_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// Two nodes take a backup's rows and are lost before the restore has finished. The third had missed those rows.
func TestBugRecoveryDuringARestore(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		store := b.backUp()
		b.wipe()
		survivor, lost := b.Nodes[0], b.Nodes[1:]
		target := b.target()
		target.URLs = []string{lost[0].URL, survivor.URL}
		var refusal error
		target.HTTP = &http.Client{Transport: &beforeRequest{RoundTripper: b.HTTP.Transport, path: "/v1/restore/finish", done: make(chan struct{}), f: func() {
			for _, n := range lost {
				n.Kill()
			}
			survivor.Start()
			time.Sleep(15 * time.Second)
			oldDisksCall(b.Cluster, survivor, "/v1/cluster/vouch", "{}")
			time.Sleep(5 * time.Second)
			_, refusal = staleSurvivorRecover(b.Cluster, survivor)
		}}}
		_, err := backup.Restore(t.Context(), store, target, atStep("Loading", func() {
			survivor.Kill()
			time.Sleep(5 * time.Second)
		}))
		time.Sleep(10 * time.Second)
		if paid, ok := twinsPaid(b.Cluster, survivor, 1); err == nil {
			t.Fatalf("the restore has succeeded, and the shipment has %d of 5 cents (answered: %v)", paid, ok)
		}
		if refusal == nil || !strings.Contains(refusal.Error(), "restore again") {
			t.Errorf("the recovery ended with %v", refusal)
		}
	})
}

// The survivor has heard that the restore is over, but has not caught up.
func TestReplicaThatMissedTheEndOfARestoreIsNoKeeper(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 5`)
		b, survivor := &books{Cluster: c, t: t}, c.Nodes[4]
		payEachShipment(t, c, survivor, "first")
		store := b.backUp()
		b.wipe()
		_, err := backup.Restore(t.Context(), store, b.target(), atStep("Loading", func() {
			survivor.Kill()
			time.Sleep(5 * time.Second)
		}))
		c.Must(err)
		time.Sleep(5 * time.Second)
		var fellows []*memcluster.Node
		for i := 0; !slices.Contains(fellows, survivor); i++ {
			fellows = staleSurvivorReplicas(c, c.Nodes[0], i)
		}
		for _, n := range c.Nodes[:4] {
			if slices.Contains(fellows, n) {
				n.Kill()
			}
		}
		survivor.Start()
		time.Sleep(15 * time.Second)
		if _, err := staleSurvivorRecover(c, survivor); err == nil || !strings.Contains(err.Error(), "missed the end of its restore") {
			t.Errorf("the recovery ended with %v", err)
		}
	})
}

func linesOf[V any](earlier ...actor.Conversion) actor.Definition {
	return actor.Define("bill", actor.Holds(actor.Collection[inCents, string, V]("lines"), earlier...))
}

func TestBugRestoreForgetsAFold(t *testing.T) {
	registry := func(d actor.Definition) app.Registry { return must.Get(actor.Registry(d)) }
	fold := linesOf[inCents](actor.Convert(func(old withTax) (inCents, error) { return inCents{old.Cents + old.Tax}, nil }))
	record := gate.Record{Swept: true} // as an earlier Keelhaul has left it
	for _, release := range []actor.Definition{linesOf[inCents](), linesOf[withTax](), fold} {
		record = record.With(must.Get(gate.Parse(gate.ReleaseOf(registry(release), nil, "").Founding(11))).Schemas)
	}
	memcluster.Run(t, []actor.Definition{fold}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add()
		}
		c.Found(3, `"shards": 3`)
		d, b := deployRun{c, t}, &books{Cluster: c, t: t}
		store := b.backUpAs(func(m *backup.Manifest) { m.ClusterVersion, m.Schemas = 11, record.String() })
		for _, n := range c.Nodes {
			n.Config.ClusterVersion, n.Config.Types = 12, registry(linesOf[inCents]())
		}
		b.wipe()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := backup.Restore(ctx, store, b.target(), backup.Options{}); err == nil {
			t.Fatal("it is restored under the release from before the fold")
		}
		for _, n := range c.Nodes {
			d.wantRefused(n, "the backup does not say")
		}
		for _, n := range c.Nodes {
			n.Config.Types = registry(fold)
			n.Start()
		}
		time.Sleep(5 * time.Second)
		_, err := backup.Restore(t.Context(), store, b.target(), backup.Options{})
		d.Must(err)
		d.wantReady(15*time.Second, c.Nodes...)
	})
}

// A turn had sent to two actors, and now sends to only one of them.
func TestBugRestoreLeavesOneReceiverOfTwo(t *testing.T) {
	types := []actor.Definition{actor.Define("landlord", actor.On[dunBoth]("dun"), actor.On[excuse]("excuse"), actor.On[rent]("rent"), actor.OnAnswer[rentPaid]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(b.bank())
		store := b.backUp()
		b.send("landlord/a/dun", "1", "{}")
		b.startOver(store)
		b.send("landlord/a/excuse", "2", "{}")
		b.send("landlord/a/dun", "1", "{}")
		if time.Sleep(time.Second); b.total() != 30 {
			t.Errorf("after a restore, 2 calls have had %d keys", len(b.cents))
		}
	})
}

type dunBoth struct{}

func (dunBoth) Apply(t *actor.Turn[landlord]) error {
	if !t.State.Excused {
		actor.Send(t, actor.Key[landlord]("first agent"), rent{Cents: 10})
	}
	actor.Send(t, actor.Key[landlord]("second agent"), rent{Cents: 20})
	return nil
}

// slowPages is a link over which a page of rows takes half a minute.
type slowPages struct{ http.RoundTripper }

func (s slowPages) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/rows") && !wake.After(request.Context(), 30*time.Second) {
		return nil, request.Context().Err()
	}
	return s.RoundTripper.RoundTrip(request)
}

func TestBugRestoreNeverCrossesASlowLink(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)
		store, err := backup.OpenStore(t.TempDir())
		c.Must(err)
		direct := c.HTTP.Transport
		c.HTTP.Transport = slowPages{direct}
		defer func() { c.HTTP.Transport = direct }()
		c.ReplaceByBackup(store)
		if _, state := c.Nodes[0].Get("/v1/actors/shipment/1"); !strings.Contains(state, `"paid_cents":5`) {
			t.Errorf("the restored actor is %s", state)
		}
	})
}

// Each use of an id goes by mail, a timer and a question to two equal calls. No recovery casts doubt on any, and a restore is none.
func TestBugRestoreParksMailOfAnIDUsedAgain(t *testing.T) {
	types := []actor.Definition{actor.Define("teller", actor.On[payOut]("pay", actor.ForgetID),
		actor.OnQuestion[approve]("approve"), actor.OnAnswer[approved]("approved"), actor.OnAnswer[paidOut]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{}), shortRetention)
		restart := func() {
			for _, n := range c.Nodes {
				n.PowerOff()
				n.Start()
			}
		}
		for i, between := range []func(){func() {}, restart, func() { b.startOver(b.backUp()) }, nil} {
			if b.send("teller/a/pay", "1", `{"Cents": 1}`); b.total() != 2*(i+1) {
				t.Fatalf("%d uses of two calls each have %d keys", i+1, b.total())
			}
			if between != nil {
				between()
				time.Sleep(pastRetention)
			}
		}
	})
}

// A cluster that was restored from a backup has worked since. A second restore of that
// backup does not take it back there, so it must fail, say why, and change nothing.
func TestBugRestoreRestoresNothing(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		b := &books{Cluster: c, t: t}
		store := b.backUp()
		b.startOver(store)
		b.send("shipment/1/payment", "since", `{"cents": 5}`)
		_, before := c.Nodes[0].Get("/v1/actors/shipment/1")

		founded := func(context.Context, api.Init) error { return api.Errorf(api.CodeAlreadyInitialized, "long ago") }
		_, err := backup.Restore(t.Context(), store, backup.Target{Cluster: b.reach(), Shape: api.Init{Nodes: 3}, Found: founded}, backup.Options{})
		if !api.HasCode(err, api.CodeConflict) || !strings.Contains(err.Error(), "nothing was restored") {
			t.Errorf("the second restore ended with %v", err)
		}
		if _, after := c.Nodes[0].Get("/v1/actors/shipment/1"); after != before {
			t.Errorf("the actor was %s, and is %s", before, after)
		}
	})
}

// wipe starts the nodes again on empty disks.
func (b *books) wipe() {
	for _, n := range b.Nodes {
		n.PowerOff()
		n.FS = vfs.NewCrashableMem()
	}
	for _, n := range b.Nodes {
		n.Start()
	}
	time.Sleep(5 * time.Second)
}

func (b *books) found(_ context.Context, request api.Init) error {
	body, _ := json.Marshal(request)
	if status, answer := b.post("/v1/cluster/init", "", string(body)); status != http.StatusOK {
		return api.DecodeError(answer)
	}
	return nil
}

func (b *books) target() backup.Target {
	return backup.Target{Cluster: b.reach(), Shape: api.Init{Nodes: 3}, Found: b.found}
}

// interruptRestore leaves the nodes with a restore that has loaded some rows.
func (b *books) interruptRestore(store backup.Store) {
	b.wipe()
	ctx, interrupt := context.WithCancel(b.t.Context())
	defer interrupt()
	if _, err := backup.Restore(ctx, store, b.target(), atStep("Loading", interrupt)); !errors.Is(err, context.Canceled) {
		b.t.Fatalf("the restore that was interrupted ended with %v", err)
	}
}

// backUpAs takes a backup, and edits its manifest into one that an earlier release could have written.
func (b *books) backUpAs(edit func(*backup.Manifest)) backup.Store {
	dir := b.t.TempDir()
	store, err := backup.OpenStore(dir)
	b.Must(err)
	m, err := backup.Take(b.t.Context(), b.reach(), store, backup.Options{})
	b.Must(err)
	was := m.ID
	if edit(m); m.ID != was {
		b.Must(os.Rename(filepath.Join(dir, was), filepath.Join(dir, m.ID)))
	}
	inner, _ := json.Marshal(m)
	b.Must(store.Put(b.t.Context(), "manifest.json", fmt.Appendf(nil, `{"sha256":"%x","backup":%s}`, sha256.Sum256(inner), inner)))
	return store
}

func TestBugRestoreMixesTwoBackupsOfOneID(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		oneID := func(m *backup.Manifest) { m.ID = "c-1" }
		nightly := b.backUpAs(oneID)
		b.send("shipment/1/payment", "second", `{"cents": 5}`)
		precaution := b.backUpAs(oneID)
		b.interruptRestore(precaution)
		if _, err := backup.Restore(t.Context(), nightly, b.target(), backup.Options{}); !api.HasCode(err, api.CodeConflict) {
			t.Fatalf("the restore of the other backup ended with %v", err)
		}
		_, err := backup.Restore(t.Context(), precaution, b.target(), backup.Options{})
		b.Must(err)
		if _, view := b.Nodes[0].Get("/v1/cluster"); !strings.Contains(view, `"backup":"c-1"`) {
			t.Errorf("the cluster does not name its backup: %s", view)
		}
	})
}

func TestBugRestoreAgainIgnoresTokensAbove(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		store := b.backUp()
		b.interruptRestore(store)
		for flag, set := range map[string]func(*backup.Target){
			"--tokens-above": func(to *backup.Target) { to.TokensAbove = api.RecoveriesPerRestore*api.TokensPerRecovery + 5 },
			"--replicas":     func(to *backup.Target) { to.Shape.Replicas = 1 },
			"--shards":       func(to *backup.Target) { to.Shape.Shards = 5 },
		} {
			target := b.target()
			set(&target)
			if _, err := backup.Restore(t.Context(), store, target, backup.Options{}); err == nil || !strings.Contains(err.Error(), flag) {
				t.Fatalf("run again with %s, the restore ended with %v", flag, err)
			}
		}
		_, err := backup.Restore(t.Context(), store, b.target(), backup.Options{})
		b.Must(err)
	})
}
