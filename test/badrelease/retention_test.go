package badrelease_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

func (f *fleet) setRetention(d time.Duration, status int) {
	f.t.Helper()
	if got, body := f.post("/v1/cluster/settings", "", api.Settings{RetentionMs: new(d.Milliseconds())}); got != status {
		f.t.Fatalf("a retention of %v got %d: %s", d, got, body)
	}
	time.Sleep(3 * time.Second)
}

func (f *fleet) wantTurns(n int) {
	f.t.Helper()
	if got := len(f.search(api.TurnSearch{Type: "crate"})); got != n {
		f.t.Fatalf("the history has %d turns, and not %d", got, n)
	}
}

func TestRetentionIsChangedOnARunningCluster(t *testing.T) {
	inFleetWith(t, journal.Version, `"shards": 3, "retention_ms": 70000`, func(f *fleet) {
		f.scan(10, scan{Code: "GATE"})
		time.Sleep(100 * time.Second)
		f.wantTurns(0)

		f.setRetention(time.Second, http.StatusBadRequest)
		f.setRetention(350*time.Second, http.StatusOK)
		f.scan(20, scan{Code: "GATE"})
		f.deploy(fixed)
		time.Sleep(300 * time.Second)
		f.wantTurns(20)
		time.Sleep(120 * time.Second)
		f.wantTurns(0)

		f.scan(30, scan{Code: "GATE"})
		f.setRetention(35*time.Second, http.StatusOK)
		time.Sleep(25 * time.Second)
		f.wantTurns(30)
		time.Sleep(30 * time.Second)
		f.wantTurns(0)
		f.post("/v1/actors/crate/c1/scan", "e1", scan{Code: "GATE"}) // a repeat
		f.wantBooks(60, 0)
	})
}

func TestRestoreKeepsAChangedRetention(t *testing.T) {
	inFleetWith(t, journal.Version, `"shards": 3, "retention_ms": 70000`, func(f *fleet) {
		time.Sleep(50 * time.Second)
		f.setRetention(350*time.Second, http.StatusOK)
		f.scan(20, scan{Code: "GATE"})
		time.Sleep(120 * time.Second)
		store, err := backup.OpenStore(f.t.TempDir())
		f.Must(err)
		_, err = backup.Take(f.t.Context(), &backup.Cluster{URLs: []string{f.Nodes[0].URL}, HTTP: f.HTTP}, store, backup.Options{})
		f.Must(err)
		for _, n := range f.Nodes {
			n.PowerOff()
		}
		f.RestoreHeld(store)
		if got := get[api.Cluster](f, "/v1/cluster").RetentionMs; got != 350_000 {
			t.Errorf("the retention is %d ms", got)
		}
		time.Sleep(200 * time.Second)
		f.wantTurns(20)
		time.Sleep(300 * time.Second)
		f.wantTurns(0)
	})
}

func TestRetentionIsNotChangedBeforeTheVersionHasRisen(t *testing.T) {
	inFleetWith(t, journal.Baseline, `"shards": 3`, func(f *fleet) { f.setRetention(time.Hour, http.StatusConflict) })
}

func TestUsageCountsEachRowOnce(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.scan(300, scan{Code: "GATE", Cents: 1})
		f.scan(40, scan{Code: string(make([]byte, 100<<10))}) // so that pages end among an actor's rows
		types, pages := map[string]api.TypeUsage{}, 0
		for after := ""; pages == 0 || after != ""; pages++ {
			page := get[api.Usage](f, fmt.Sprint("/v1/usage?after=", after))
			for name, use := range page.Types {
				types[name] = types[name].Plus(use, 1)
			}
			after = page.Next
		}
		crates, wallets := types["crate"], types["wallet"]
		if crates.States.Rows != 10 || crates.History.Rows != 340 || crates.IDs.Rows != 340 || crates.History.Bytes < 24e6 {
			t.Errorf("the crates have %+v", crates)
		}
		if wallets.States.Rows != 10 || wallets.History.Rows != 300 || wallets.IDs.Rows != 0 || len(types) != 3 {
			t.Errorf("in %d pages, the cluster has %+v", pages, types)
		}
	})
}
