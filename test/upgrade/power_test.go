package upgrade_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/upgrade/depot"
)

// cutEvery is how many writes lie between the cuts of one round. Each cut holds three disks in memory until the round ends.
const cutEvery = 197

var cutRounds = flag.Int("cut-rounds", 1, "rounds of power cuts, each one write later than the last; 197 cut at every write")

// cutPower upgrades copies of real folders in memory. All machines lose power at one of the writes, and start again.
func cutPower(t *testing.T, b books, folders []map[string]string, round int) {
	now := time.Now()
	cuts := map[int][]*vfs.MemFS{}
	t.Run("none", func(t *testing.T) { // a parent, so that Run waits for what is parallel
		t.Run("at all", func(t *testing.T) {
			var disks []*vfs.MemFS
			for _, files := range folders {
				disks = append(disks, diskOf(t, files))
			}
			var mu sync.Mutex
			random, upgrading, writes := rand.New(rand.NewPCG(1, uint64(2+round))), true, 0
			atWrite := errorfs.InjectorFunc(func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				if !upgrading || op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose {
					return nil
				}
				// A folder is converted by creating a file, and then syncing that and the folder itself.
				converts := op.Kind == errorfs.OpFileSync && strings.HasPrefix(op.Path, memcluster.Data+"/store-v") && path.Dir(op.Path) == memcluster.Data && path.Base(op.Path) != "store-v2"
				if writes++; writes%cutEvery == round || converts && round == 0 {
					for _, d := range disks {
						cuts[writes] = append(cuts[writes], memdisk.CrashClone(d, vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
					}
				}
				return nil
			})
			upgradeInMemory(t, b, now, disks, atWrite, func() {
				mu.Lock()
				defer mu.Unlock()
				upgrading = false
			})
		})
	})
	for write, disks := range cuts {
		t.Run(fmt.Sprint("at write ", write), func(t *testing.T) { upgradeInMemory(t, b, now.Add(time.Minute), disks, nil, func() {}) })
	}
}

func diskOf(t *testing.T, files map[string]string) *vfs.MemFS {
	loose, d := vfs.NewMem(), vfs.NewCrashableMem()
	for name, data := range files {
		name = path.Join(memcluster.Data, name)
		must(t, loose.MkdirAll(path.Dir(name), 0o700))
		f, err := loose.Create(name, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write([]byte(data))
		must(t, err)
		must(t, f.Close())
	}
	_, err := vfs.Clone(loose, d, "/", "/", vfs.CloneSync)
	must(t, err)
	return d
}

// upgradeInMemory starts a node on each disk, calls served once all are ready, and audits them.
// The replicas compare their rows meanwhile, and a node that differs would stop.
func upgradeInMemory(t *testing.T, b books, now time.Time, disks []*vfs.MemFS, faults errorfs.Injector, served func()) {
	memcluster.Run(t, depot.Types, func(t *testing.T, c *memcluster.Cluster) {
		time.Sleep(time.Until(now))
		was := b.bank
		b.t, b.mu, b.http, b.urls, b.bank = t, new(sync.Mutex), c.HTTP, nil, &bank{open: true, keys: map[string]map[string]bool{}}
		for i := range boxes {
			must(t, b.bank.pay(t.Context(), was.keysOf(box(i))[0], box(i)))
		}
		services, err := actor.Services(depot.Provide(b.bank.pay)...)
		must(t, err)
		for _, d := range disks {
			n := c.Add()
			n.FS, n.Config.Services, n.Config.CheckEvery, b.urls = d, services, 2*time.Second, append(b.urls, n.URL)
			n.Tune = func(e *env.Env) {
				if e.FS = memdisk.Mount(d); faults != nil {
					e.FS = errorfs.Wrap(e.FS, faults)
				}
			}
			n.Start()
		}
		time.Sleep(time.Millisecond)
		for _, n := range c.Nodes {
			b.await(n.Config.Name+" to be ready", func() bool { status, _ := n.Get("/readyz"); return status == http.StatusOK })
		}
		served()
		for i, acks := range b.fees { // the next was under way at the stop
			b.fees[i] = slices.Clip(acks)
			b.charge(i)
		}
		b.audit()
		time.Sleep(10 * time.Second)
		for _, n := range c.Nodes {
			if aside, _ := n.FS.List(memcluster.Data + "/set-aside"); len(aside) > 0 {
				t.Errorf("%s has set its disk aside", n.Config.Name)
			}
			must(t, n.Stop())
		}
	})
}
