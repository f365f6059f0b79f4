package memcluster_test

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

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
