package memcluster_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

// The dates of holds stand for all that a backup takes from the table, such as the record of schemas.
func TestBackupTakesNothingFromACutOffNodesTable(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		store := b.backUp()
		for _, n := range b.Nodes {
			n.PowerOff()
		}
		b.RestoreHeld(store)
		cutOff, other := b.Nodes[0], b.Nodes[1]
		b.Net.Cut([]string{cutOff.IP}, []string{other.IP, b.Nodes[2].IP})
		time.Sleep(20 * time.Second)
		other.ReleaseCalls()

		var stale api.Held
		_, answer := paysTwiceAsk(b.Cluster, cutOff, http.MethodPost, "/v1/backup/hold", "", `{"epoch": 0}`)
		b.Must(json.Unmarshal(answer, &stale))
		store, err := backup.OpenStore(t.TempDir())
		b.Must(err)
		m, err := backup.Take(t.Context(), &backup.Cluster{URLs: []string{other.URL}, HTTP: b.HTTP}, store, backup.Options{})
		b.Must(err)
		if len(stale.HoldDatesMs) != 1 || len(m.HoldDatesMs) != 2 {
			t.Errorf("after the release, the backup has the dates %v, and the node that is cut off %v", m.HoldDatesMs, stale.HoldDatesMs)
		}
	})
}
