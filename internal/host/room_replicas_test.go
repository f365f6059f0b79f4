package host_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/smalldisk"
)

// runThreeAttics is [runAttics] with three nodes.
func runThreeAttics(t *testing.T, shards int, story func(a *attics, disks []smalldisk.FS)) {
	types := []actor.Definition{actor.Define("attic", actor.Holds(atticBoxes), actor.OnQuestion[hoardIn]("hoard"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		disks := make([]smalldisk.FS, 3)
		for i := range disks {
			device := smalldisk.New(memcluster.Data, atticDisk)
			c.Add().Tune = func(e *env.Env) {
				disks[i] = device.Wrap(e.FS)
				e.FS = disks[i]
			}
		}
		c.Found(len(disks), fmt.Sprintf(`"shards": %d`, shards))
		story(&attics{Cluster: c, t: t, disk: disks[0]}, disks)
	})
}

func (a *attics) hoard(mib int) {
	for ; a.count < mib*32; a.count += atticsInBatch {
		if !a.insist(20*time.Second, a.count, "hoard", func() any { return hoardIn{Place: "item", Bytes: 32 << 10} }) {
			a.t.Fatalf("only %d sends were taken", a.count)
		}
	}
}

func (a *attics) wantAllUp() {
	for _, n := range a.Nodes {
		if status, body := n.Get("/healthz"); status != http.StatusOK {
			a.t.Fatalf("%s answers %d %.200s", n.Config.Name, status, body)
		}
	}
}

func TestRestoreOntoSmallDisksStopsUntilTheyAreEnlarged(t *testing.T) {
	runThreeAttics(t, 3, func(a *attics, disks []smalldisk.FS) {
		store, err := backup.OpenStore(a.t.TempDir())
		a.Must(err)
		a.hoard(32)
		a.BackUpAndStop(store)
		for i, n := range a.Nodes {
			disks[i].Resize(32 << 20)
			n.FS = vfs.NewCrashableMem()
			n.Start()
		}
		time.Sleep(time.Second)
		if err := a.TryRestore(store, true); err == nil || !strings.Contains(err.Error(), "no room for more of the backup") {
			a.t.Fatalf("the restore ended with %v", err)
		}
		a.wantAllUp()
		for _, d := range disks {
			d.Resize(atticDisk)
		}
		a.Must(a.TryRestore(store, true))
		for i := range a.count {
			if status, body := a.Nodes[0].Get("/v1/actors/attic/" + atticKey(i)); status != http.StatusOK || !strings.Contains(string(body), `"Used":true`) {
				a.t.Fatalf("a read gets %d %.400s", status, body)
			}
		}
	})
}

// The last states find less room than three of them would need at once, but far more than a quarter of the reserve.
func TestRestoreTakesLargeStatesThatFitOneAtATime(t *testing.T) {
	runThreeAttics(t, 3, func(a *attics, disks []smalldisk.FS) {
		const states = 13
		store, err := backup.OpenStore(a.t.TempDir())
		a.Must(err)
		for _, d := range disks {
			d.Resize(1 << 30)
		}
		for i := range states {
			time.Sleep(time.Second)
			if a.send(fmt.Sprintf(`{"sends": [{"type": "attic", "key": %q, "message": "hoard", "id": "1", "body": {"Place": "state", "Bytes": %d}}]}`, atticKey(i), 3<<20)) != 1 {
				a.t.Fatal("a send was refused")
			}
		}
		a.BackUpAndStop(store)
		for i, n := range a.Nodes {
			disks[i].Resize(24 << 20)
			n.FS = vfs.NewCrashableMem()
			n.Start()
		}
		time.Sleep(time.Second)
		if err := a.TryRestore(store, true); err == nil || !strings.Contains(err.Error(), "no room for more of the backup") {
			a.t.Fatalf("on disks that are too small, the restore ended with %v", err)
		}
		a.wantAllUp()
		for i, n := range a.Nodes {
			a.Must(n.Stop())
			disks[i].Resize(atticDisk)
		}
		for _, n := range a.Nodes {
			n.FS = vfs.NewCrashableMem()
			n.Start()
		}
		time.Sleep(time.Second)
		a.Must(a.TryRestore(store, true))
		for i := range states {
			if status, body := a.Nodes[0].Get("/v1/actors/attic/" + atticKey(i)); status != http.StatusOK || len(body) < 3<<20 {
				a.t.Fatalf("a read gets %d %.400s", status, body)
			}
		}
		a.wantAllUp()
	})
}

func TestReplicaCatchesUpOnlyAsFarAsItsDiskHasRoom(t *testing.T) {
	runThreeAttics(t, 3, func(a *attics, disks []smalldisk.FS) {
		late := a.Nodes[2]
		a.Must(late.Stop())
		for _, d := range disks[:2] {
			d.Resize(1 << 30) // so that they keep their logs
		}
		a.hoard(16)
		disks[2].Resize(disks[2].Used() + 10<<20)
		late.Start()
		time.Sleep(time.Minute)
		a.wantAllUp()
		disks[2].Resize(atticDisk)
		if time.Sleep(time.Minute); disks[2].Used() < 16<<20 {
			a.t.Errorf("with room again, the node has only %d MiB", disks[2].Used()>>20)
		}
		a.wantAllUp()
	})
}

// The shards need the late node, and their logs are far more than it has room for.
func TestNeededReplicaCatchesUpOnlyAsFarAsItsDiskHasRoom(t *testing.T) {
	runThreeAttics(t, 3, func(a *attics, disks []smalldisk.FS) {
		late := a.Nodes[2]
		a.Must(late.Stop())
		for _, d := range disks[:2] {
			d.Resize(1 << 30) // so that they keep their logs
		}
		a.hoard(16)
		disks[2].Resize(disks[2].Used() + 10<<20)
		late.Start()
		time.Sleep(5 * time.Second)
		a.Nodes[1].Kill()
		time.Sleep(time.Minute)
		if status, body := late.Get("/healthz"); status != http.StatusOK {
			a.t.Fatalf("the late node answers %d %.200s", status, body)
		}
		disks[2].Resize(atticDisk)
		time.Sleep(15 * time.Second)
		a.hoard(17)
	})
}

// Each copy is small enough to go through the log. Together they are far more than is free.
func TestManySmallCopiesDoNotFillADisk(t *testing.T) {
	runThreeAttics(t, 32, func(a *attics, disks []smalldisk.FS) {
		late := a.Nodes[2]
		a.hoard(16)
		a.Must(late.Stop())
		a.hoard(36)
		time.Sleep(10 * time.Second) // the logs are cut
		disks[2].Resize(disks[2].Used() + 6<<20)
		late.Start()
		time.Sleep(20 * time.Second)
		a.wantAllUp()
		disks[2].Resize(2 * atticDisk)
		if time.Sleep(time.Minute); disks[2].Used() < 36<<20 {
			a.t.Errorf("with room again, the node has only %d MiB", disks[2].Used()>>20)
		}
		a.wantAllUp()
	})
}

// The shards need the late node, and not all of their copies fit.
func TestNeededCopiesSpareTheirNodeAndComeOnceThereIsRoom(t *testing.T) {
	runThreeAttics(t, 32, func(a *attics, disks []smalldisk.FS) {
		late := a.Nodes[2]
		a.hoard(16)
		a.Must(late.Stop())
		a.hoard(36)
		time.Sleep(10 * time.Second) // the logs are cut
		disks[2].Resize(disks[2].Used() + 6<<20)
		late.Start()
		time.Sleep(5 * time.Second)
		a.Nodes[1].Kill()
		time.Sleep(30 * time.Second)
		if status, body := late.Get("/healthz"); status != http.StatusOK {
			a.t.Fatalf("the late node answers %d %.200s", status, body)
		}
		disks[2].Resize(2 * atticDisk)
		time.Sleep(15 * time.Second)
		for i := range 64 {
			if status, body := a.Nodes[0].Get("/v1/actors/attic/" + atticKey(i)); status != http.StatusOK {
				a.t.Fatalf("a read gets %d %.200s", status, body)
			}
		}
	})
}
