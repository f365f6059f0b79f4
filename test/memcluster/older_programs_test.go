package memcluster_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The first release's command knows no lineage, from which the keys of calls are made.
func TestBugOldCommandRestoresAndPaysTwice(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		store := b.backUp()
		b.wipe()
		old := b.target()
		old.Found = func(ctx context.Context, request api.Init) error {
			request.Restore.Lineage = 0
			return b.found(ctx, request)
		}
		if _, err := backup.Restore(t.Context(), store, old, backup.Options{}); err == nil || !strings.Contains(err.Error(), "command is older") {
			t.Fatalf("the old command's restore ended with %v", err)
		}
		b.startOver(store)
		if status, answer := b.post("/v1/backup/mark", "", `{"slice": 0, "epoch": 0}`); status != http.StatusConflict {
			t.Errorf("the old command may take a backup that forgets the lineage: %s", answer)
		}
	})
}

// That command leaves the lineage out of a backup too. Only a cluster whose id is its lineage can do without.
func TestBugOldCommandBacksUpAndPaysTwice(t *testing.T) {
	withFlows(t, 3, func(t *testing.T, b *flowBooks) {
		b.Found(3, `"shards": 1`)
		var host api.Placement
		_, body := b.Nodes[0].Get("/v1/actors/shipment/0/placement")
		b.Must(json.Unmarshal([]byte(body), &host))
		i := slices.IndexFunc(b.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == host.Host })
		if status, answer := paysTwiceAsk(b.Cluster, b.Nodes[i], "POST", "/v1/backup/mark", "", `{"slice": 0, "epoch": 0}`); status != http.StatusConflict {
			t.Errorf("the old command's first request gets %d: %s", status, answer)
		}
	})
}

// The first release's nodes refuse a member that they do not know.
func TestBugNewCommandCannotGoBack(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		present := b.backUp()
		var origin api.Origin
		ofVersion2 := b.backUpAs(func(m *backup.Manifest) { m.ClusterVersion, m.Lineage = 2, 0; origin = m.Origin })
		b.wipe()
		old := b.target()
		old.Found = func(ctx context.Context, request api.Init) error {
			if request.Restore.Lineage != 0 {
				return api.Errorf(api.CodeInvalid, `/v1/cluster/init takes {"nodes": N}: unknown object member name "lineage" within "/restore"`)
			}
			return b.found(ctx, request)
		}
		if _, err := backup.Restore(t.Context(), present, old, backup.Options{}); err == nil || !strings.Contains(err.Error(), "upgrade them") {
			t.Errorf("the restore of a newer backup ended with %v", err)
		}
		_, err := backup.Restore(t.Context(), ofVersion2, old, backup.Options{})
		b.Must(err)

		// These nodes are new after all, and find the lineage by themselves.
		var held api.Held
		_, answer := b.post("/v1/backup/hold", "", `{"epoch": 1}`)
		b.Must(json.Unmarshal(answer, &held))
		if want, _ := strconv.ParseUint(origin.Cluster, 16, 64); held.Lineage != want {
			t.Errorf("the lineage is %x, and not %x", held.Lineage, want)
		}
	})
}

func fedBills[V any](name string) actor.Definition {
	return actor.Define(name, actor.OnQuestion[setBill[V]]("set"), actor.Holds(billLines[V]()), actor.Feed[bill[V]]())
}

// Every value here is shown as {}, so only its host's outline can tell a reader anything.
func TestHostsGiveTheirOutlinesWithTheirValues(t *testing.T) {
	type (
		same struct {
			Left int `json:",omitzero"`
		}
		added struct {
			Left, Spent int `json:",omitzero"`
		}
		replaced struct {
			Spent int `json:",omitzero"`
		}
	)
	types := []actor.Definition{fedBills[same]("same"), fedBills[added]("added"), fedBills[struct{}]("fewer"), fedBills[replaced]("replaced")}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		for _, name := range []string{"same", "added", "fewer", "replaced"} {
			ctx, key := t.Context(), actor.Key[bill[same]]("b")
			_, err := c.Client.Send(ctx, client.Message{Type: name, Key: "b", Name: "set", Body: []byte(`{"To":{}}`)})
			c.Must(err)
			old, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Types: []actor.Definition{fedBills[same](name)}, Dial: c.Net.Host("10.0.1.1").Dial})
			c.Must(err)
			defer old.Close()

			got := map[string]error{}
			_, got["state"] = client.Read(ctx, old, key)
			got["item"] = errors.New("there is none")
			for _, got["item"] = range client.Items(ctx, old, key, billLines[same](), "") {
			}
			for _, start := range []client.FeedStart{client.FromCopy, client.FromOldest} {
				got[string(start)] = errors.New("there is none")
				for page, err := range client.Feed[bill[same]](ctx, old, client.FeedOptions{Start: start, States: true, UntilCaughtUp: true}) {
					if err != nil || len(page.Changes) > 0 {
						got[string(start)] = err
					}
				}
			}
			for what, err := range got {
				if name != "replaced" && err != nil || name == "replaced" && !strings.Contains(fmt.Sprint(err), `no field "left"`) {
					t.Errorf("%s, %s: %v", name, what, err)
				}
			}
		}
	})
}

func TestBugOldCommandsBackupDropsTheSchemas(t *testing.T) {
	deploying(t, 3, func(d deployRun) {
		d.set("a", `{"Cents":900}`)
		b, ctx := &books{Cluster: d.Cluster, t: d.t}, d.t.Context()
		_, record := d.Nodes[0].Get("/v1/schemas")
		store := b.backUpAs(func(m *backup.Manifest) { m.Schemas = "" })
		if _, err := backup.Verify(ctx, store, backup.Options{}); !errors.Is(err, backup.ErrNoSchemas) {
			d.t.Errorf("verify ended with %v", err)
		}
		b.wipe()
		target := b.target()
		for _, target.Schemas = range [][]byte{nil, {}, []byte("{"), []byte(`{"format": 1}`)} {
			if _, err := backup.Restore(ctx, store, target, backup.Options{}); err == nil {
				d.t.Fatalf("it is restored with the schemas %q", target.Schemas)
			}
		}
		target.Schemas = []byte(record)
		_, err := backup.Restore(ctx, store, target, backup.Options{})
		d.Must(err)
		d.wantReady(15*time.Second, d.Nodes...)
		deploy[asAmount](d, d.Nodes[2])
		d.wantRefused(d.Nodes[2], "Is.Cents")
	})
}
