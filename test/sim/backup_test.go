package sim

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

func shape(nodes, shards int) Scenario {
	return Scenario{Nodes: nodes, Founders: nodes, Shards: shards}
}

// slowMarks spreads a backup's marks over some seconds, as a large cluster does,
// so that much mail passes between shards that are cut and shards that are not.
func slowMarks(r *http.Request, body []byte) {
	if mark := markOf(r, body); mark.Epoch > 0 {
		time.Sleep(3 * time.Second * time.Duration(mark.Slice) / ident.Slices)
	}
}

func markOf(r *http.Request, body []byte) (mark api.Mark) {
	if r.URL.Path == "/v1/backup/mark" {
		_ = json.Unmarshal(body, &mark) // the node will complain
	}
	return mark
}

func (s *simulation) target(r *http.Request) *machine {
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.ip == r.URL.Hostname() })]
}

// One shard, which has no account, is marked long before the rest. So only mail
// can tell the accounts of the epoch, and only receipts the other shipments. See make sabotage
// for what fails with either half of that broken.
func TestEpochTravelsWithMailAndReceipts(t *testing.T) {
	const shards, width = 8, ident.Slices / 8
	var hasAccount [shards]bool
	for n := range drillAccounts {
		hasAccount[drillAccount(n).Slice()/width] = true
	}
	early := ident.Slice(slices.Index(hasAccount[:], false)) * width
	runDrill(t, shape(3, shards), shape(3, 3), func(d *drill) {
		_, err := d.backUp(func(r *http.Request, body []byte) {
			if mark := markOf(r, body); mark.Epoch > 0 && mark.Slice != early {
				time.Sleep(5 * time.Second)
			}
		})
		d.must(err)
		d.destroy()
		d.judge()
	})
}

func TestRestoreIntoALargerClusterKeepsEveryPromise(t *testing.T) {
	runDrill(t, shape(3, 8), shape(5, 11), func(d *drill) {
		_, err := d.backUp(slowMarks)
		d.must(err)
		d.destroy()
		d.judge()
	})
}

func TestBackupOutlivesANodeKilledAtEachStep(t *testing.T) {
	for name, strike := range map[string]string{"cutting": `"epoch":1}`, "copying": `"after"`} {
		t.Run(name, func(t *testing.T) {
			runDrill(t, shape(4, 6), shape(3, 2), func(d *drill) {
				var victim atomic.Pointer[machine]
				var requests atomic.Int32
				_, err := d.backUp(func(r *http.Request, body []byte) {
					slowMarks(r, body)
					if strings.Contains(string(body), strike) && requests.Add(1) == 2 {
						victim.Store(d.old.target(r))
						victim.Load().kill()
					}
				})
				d.must(err)
				victim.Load().start()
				d.must(d.old.awaitWhole())
				d.destroy()
				d.judge()
			})
		})
	}
}

func TestShardsMaySplitAndMoveDuringABackup(t *testing.T) {
	runDrill(t, Scenario{Nodes: 4, Founders: 1, Shards: 2}, shape(1, 3), func(d *drill) {
		// One shard is cut before the cluster grows, and the other's halves after.
		var grow sync.Once
		m, err := d.backUp(func(r *http.Request, body []byte) {
			if string(body) == `{"slice":8192,"epoch":1}` {
				grow.Do(func() {
					d.old.fail(d.old.grow())
					time.Sleep(2 * time.Second)
				})
			}
		})
		d.must(err)
		var view api.Cluster
		d.must(d.old.request(http.MethodGet, d.old.machines[0].url()+"/v1/cluster", time.Second, nil, &view))
		if view.Shards.Total <= len(m.Shards) {
			d.Errorf("no shard split after its cut: there are %d, and %d cuts", view.Shards.Total, len(m.Shards))
		}
		d.destroy()
		d.judge()
	})
}

// restartAll restarts every node in the middle of the copying, after first.
func (d *drill) restartAll(first func()) tap {
	var begun atomic.Bool
	done := make(chan struct{})
	return func(_ *http.Request, body []byte) {
		if !strings.Contains(string(body), `"after"`) {
			return
		}
		if !begun.Swap(true) {
			first()
			for _, m := range d.old.machines {
				m.kill()
				m.start()
			}
			close(done)
		}
		<-done
	}
}

// Applying an entry is not synced. If nothing else has been since, a replica that
// restarts applies it again, and so takes the same cut again.
func TestBackupIsRightOrFailsWhenEveryNodeRestarts(t *testing.T) {
	runDrill(t, shape(3, 3), shape(3, 3), func(d *drill) {
		restart := d.restartAll(func() {})
		_, err := d.backUp(func(r *http.Request, body []byte) {
			if r.URL.Path == "/v1/cluster/routes" { // the first request
				d.stopLoad()
			}
			restart(r, body)
		})
		if err != nil && strings.Contains(err.Error(), "take the backup again") {
			_, err = d.backUp(slowMarks) // something had been
		}
		d.must(err)
		d.destroy()
		d.judge()
	})
}

func TestBackupWhoseCutsAreLostFailsAndLeavesNothingToRestore(t *testing.T) {
	runDrill(t, shape(3, 3), shape(3, 3), func(d *drill) {
		_, err := d.backUp(d.restartAll(func() {
			time.Sleep(time.Second)
			d.stopLoad()
		}))
		if err == nil || !strings.Contains(err.Error(), "take the backup again") {
			d.Fatalf("the backup ended with %v", err)
		}
		if _, err := backup.Verify(d.Context(), d.store, backup.Options{}); !errors.Is(err, backup.ErrDamaged) {
			d.Fatalf("what it left verifies with %v", err)
		}
		_, err = d.backUp(slowMarks)
		d.must(err)
	})
}

func TestInterruptedRestoreDoesNoWorkUntilItIsRunAgain(t *testing.T) {
	runDrill(t, shape(3, 4), shape(3, 7), func(d *drill) {
		_, err := d.backUp(slowMarks)
		d.must(err)
		d.destroy()

		ctx, interrupt := context.WithCancel(d.Context())
		defer interrupt()
		if err := d.restore(ctx, func(r *http.Request, _ []byte) {
			if r.URL.Path == "/v1/restore/rows" && r.ContentLength == 0 { // the rows are in
				interrupt()
			}
		}); !errors.Is(err, context.Canceled) {
			d.Fatalf("the restore ended with %v", err)
		}
		for _, m := range d.fresh.machines {
			m.powerOff()
			m.start()
		}
		time.Sleep(20 * time.Second)
		for _, m := range d.fresh.machines {
			for _, path := range []string{"/readyz", "/v1/actors/account/w0-0"} {
				if err := d.fresh.request(http.MethodGet, m.url()+path, time.Second, nil, nil); err == nil || !strings.Contains(err.Error(), "run it again") {
					d.Errorf("%s: %v", path, err)
				}
			}
		}
		if debits := d.fresh.provider.Debits(); len(debits) > 0 {
			d.Errorf("calls were made: %v", debits)
		}
		// Had a timer fired or mail gone out, its shard would have had a host, and would refuse the rows.
		d.judge()
	})
}
