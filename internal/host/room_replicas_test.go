package host_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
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

type plan struct{ Route string }

// replan replaces the whole state, so it is large in the log and adds next to nothing to the store.
type replan struct{}

func (replan) Apply(t *actor.Turn[plan]) error {
	t.State.Route = noise(256 << 10)
	return nil
}

func TestBugLogForADeadNodeFillsTheDisks(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("plan", actor.On[replan]("replan"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			limitDisk(c.Add(), 160<<20)
		}
		c.Found(3, `"shards": 2`)
		c.Must(c.Nodes[2].Stop())
		time.Sleep(15 * time.Second)
		for turn := range 750 {
			request := post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/plan/", turn%4, "/replan"), `{}`)
			request.Header.Set("Idempotency-Key", fmt.Sprint(turn))
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("with 1 MiB of state on disks of 160 MiB, turn %d got %d", turn, response.StatusCode)
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}

// A node dies for good, and the only one that could take its replica has no room for it.
func TestBugMoveFillsADisk(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.RepairAfter = 10 * time.Second
		}
		c.Found(3, `"shards": 1`)
		store := func(key int) {
			t.Helper()
			response, err := c.HTTP.Do(post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/crate/", key, "/stow"), `{"Goods": "`+noise(256<<10)+`"}`))
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("crate %d got %d", key, response.StatusCode)
			}
		}
		for key := range 40 {
			store(key)
			time.Sleep(50 * time.Millisecond)
		}
		spare := c.Add()
		spare.Config.RepairAfter = 10 * time.Second
		disk := limitDisk(spare, 32<<20)
		disk.foreign.Store(20 << 20)
		spare.Start()
		time.Sleep(10 * time.Second)
		c.Nodes[2].Kill()
		for range 60 {
			time.Sleep(time.Second)
			if status, why := spare.Get("/readyz"); status != http.StatusOK || disk.free.Load() == 0 {
				t.Fatalf("the spare node has %d bytes free, and says %d %s", disk.free.Load(), status, why)
			}
		}
		store(40)
		if replicasOf(c, c.Nodes[2]) == 0 {
			t.Fatal("the replica has found room")
		}

		disk.size.Store(100 << 30)
		time.Sleep(time.Minute)
		if copied := gauge(spare, "keelhaul_disk_used_bytes"); copied < 8<<20 {
			t.Errorf("with room, the spare node has got %v bytes", copied)
		}
	})
}

// replicasOf is how many replicas the table gives a node, dead or alive.
func replicasOf(c *memcluster.Cluster, n *memcluster.Node) int {
	var vitals api.Vitals
	_, body := c.Nodes[0].Get("/v1/cluster/vitals")
	c.Must(json.Unmarshal([]byte(body), &vitals))
	for _, node := range vitals.Cluster.Nodes {
		if node.Name == n.Config.Name {
			return node.Replicas
		}
	}
	return 0
}

// A node dies for good. Of the two that could take each of its replicas, one has no room and the other has.
func TestBugRebuildWaitsAtAFullDisk(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 5 {
			c.Add().Config.RepairAfter = 10 * time.Second
		}
		full := limitDisk(c.Nodes[3], 100<<30)
		c.Found(5, `"shards": 40`)
		time.Sleep(20 * time.Second)
		leave(64<<20, full)
		c.Nodes[4].Kill()
		time.Sleep(10 * time.Minute)
		if left := replicasOf(c, c.Nodes[4]); left > 0 {
			t.Errorf("%d shards lack a replica after 10 minutes, though three nodes have room", left)
		}
	})
}

// A voter's disk has room for all of its shard, but not for a second copy beside the first.
func TestBugSnapshotFillsADisk(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.LogBytes = 1 << 20
		}
		lagging := c.Nodes[2]
		disk := limitDisk(lagging, 100<<30)
		c.Found(3, `"shards": 1`)
		store := func(from, to int) {
			for key := from; key < to; key++ {
				response, err := c.HTTP.Do(post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/crate/", key, "/stow"), `{"Goods": "`+noise(256<<10)+`"}`))
				c.Must(err)
				if response.Body.Close(); response.StatusCode != http.StatusOK {
					t.Fatalf("crate %d got %d", key, response.StatusCode)
				}
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(20 * time.Second)
		}
		store(0, 160)
		c.Net.Cut([]string{lagging.IP}, []string{c.Nodes[0].IP, c.Nodes[1].IP})
		time.Sleep(15 * time.Second)
		store(160, 170)
		used := disk.size.Load() - disk.free.Load()
		disk.size.Store(used + used/3)
		time.Sleep(5 * time.Second)
		c.Net.Heal()
		for range 600 {
			if time.Sleep(100 * time.Millisecond); disk.free.Load() == 0 {
				t.Fatalf("the snapshot has filled a disk that was a quarter empty: %v", lagging.Stop())
			}
		}
	})
}

// leftBehind founds a cluster with one shard of 10 MiB, and has one of its voters need a
// snapshot while its disk has so much free.
func leftBehind(t *testing.T, nodes int, free int64, then func(*testing.T, *memcluster.Cluster, *memcluster.Node, finiteDisk)) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		var disks []finiteDisk
		for range nodes {
			n := c.Add()
			n.Config.LogBytes, n.Config.RepairAfter = 1<<20, 2*time.Minute
			disks = append(disks, limitDisk(n, 100<<30))
		}
		c.Found(nodes, `"shards": 1`)
		last := nodes - 1
		for replicasOf(c, c.Nodes[last]) == 0 {
			last--
		}
		lagging := c.Nodes[last]
		var others []string
		for _, n := range slices.Concat(c.Nodes[:last], c.Nodes[last+1:]) {
			others = append(others, n.IP)
		}
		c.Net.Cut([]string{lagging.IP}, others)
		time.Sleep(15 * time.Second)
		for key := range 40 {
			response, err := c.HTTP.Do(post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/crate/", key, "/stow"), `{"Goods": "`+noise(256<<10)+`"}`))
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("crate %d got %d", key, response.StatusCode)
			}
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		leave(free, disks[last])
		c.Net.Heal()
		time.Sleep(90 * time.Second)
		then(t, c, lagging, disks[last])
	})
}

func anyBehind(c *memcluster.Cluster) bool {
	_, vitals := c.Nodes[0].Get("/v1/cluster/vitals")
	return strings.Contains(vitals, `"behind":true`)
}

// With 66 MiB free no copy fits. With 120 it does, though a new replica's would not.
func TestAVoterWithoutRoomStaysBehindUntilThereIsSome(t *testing.T) {
	leftBehind(t, 3, 66<<20, func(t *testing.T, c *memcluster.Cluster, lagging *memcluster.Node, disk finiteDisk) {
		if !anyBehind(c) {
			t.Fatal("nobody is said to be behind")
		}
		leave(120<<20, disk)
		time.Sleep(time.Minute)
		if anyBehind(c) {
			t.Error("the voter has not caught up")
		}
	})
}

func TestAVoterWithoutRoomIsReplaced(t *testing.T) {
	leftBehind(t, 4, 66<<20, func(t *testing.T, c *memcluster.Cluster, lagging *memcluster.Node, _ finiteDisk) {
		time.Sleep(2 * time.Minute)
		if left := replicasOf(c, lagging); left > 0 || anyBehind(c) {
			t.Errorf("the full node keeps %d replicas, and it is %v that one is behind", left, anyBehind(c))
		}
	})
}
