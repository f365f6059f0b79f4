package memcluster_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// withAPayment plays a story on three nodes that have something to back up.
func withAPayment(t *testing.T, story func(*testing.T, *books)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		b := &books{Cluster: c, t: t}
		b.send("shipment/1/payment", "first", `{"cents": 5}`)
		story(t, b)
	})
}

// atStep has a backup or a restore stand still for f, once it has done the first piece of a step.
func atStep(step string, f func()) backup.Options {
	var once sync.Once
	return backup.Options{Progress: func(p backup.Progress) {
		if p.Step == step {
			once.Do(f)
		}
	}}
}

// A backup that has said "Wrote" must not be replaced by an older one that was still copying.
func TestBugSlowBackupOverwritesANewerOne(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		store, err := backup.OpenStore(t.TempDir())
		b.Must(err)
		var newer *backup.Manifest
		slow := atStep("Copying", func() {
			if newer, err = backup.Take(t.Context(), b.reach(), store, backup.Options{}); err != nil {
				t.Error(err)
			}
		})
		slow.Parallel = 1
		if _, err := backup.Take(t.Context(), b.reach(), store, slow); err == nil {
			t.Error("both backups say that they have the place")
		}
		if there, err := backup.Verify(t.Context(), store, backup.Options{}); err != nil || there.ID != newer.ID {
			t.Errorf("the place should have %s, and has %+v, %v", newer.ID, there, err)
		}
	})
}

// beforeRequest calls f before the first request whose path and body hold those texts.
type beforeRequest struct {
	http.RoundTripper
	path, body string
	f          func()
	done       chan struct{} // unlike a mutex, a channel lets virtual time pass
	once       atomic.Bool
}

func (r *beforeRequest) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, _ := request.GetBody()
	if body, _ := io.ReadAll(reader); request.URL.Path == r.path && strings.Contains(string(body), r.body) {
		if !r.once.Swap(true) {
			r.f()
			close(r.done)
		}
		<-r.done
	}
	return r.RoundTripper.RoundTrip(request)
}

// Two backups take the same epoch. The one that ends first must leave the other its cuts.
func TestBugBackupsAtOnceFailEachOther(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		fast := func() {
			store, _ := backup.OpenStore(t.TempDir())
			// It waits until the followers have their cuts too.
			if _, err := backup.Take(t.Context(), b.reach(), store, atStep("Copying", func() { time.Sleep(time.Second) })); err != nil {
				t.Error(err)
			}
		}
		// The slow one has chosen epoch 1, and has told no shard yet.
		slow := b.reach()
		slow.HTTP = &http.Client{Transport: &beforeRequest{
			RoundTripper: b.HTTP.Transport, path: "/v1/backup/mark", body: `"epoch":1`, f: fast, done: make(chan struct{}),
		}}
		store, err := backup.OpenStore(t.TempDir())
		b.Must(err)
		_, err = backup.Take(t.Context(), slow, store, backup.Options{})
		b.Must(err)
		if _, held := b.post("/v1/backup/hold", "", `{"epoch": 1}`); !strings.Contains(string(held), `"cuts":[]`) {
			t.Errorf("both have ended, and a node still has %s", held)
		}
	})
}
