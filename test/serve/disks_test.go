package serve_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// start gives a whole cluster that has taken one round of fees.
func start(t *testing.T, config cluster.Config) (*cluster.Cluster, *ledger) {
	t.Parallel()
	c, fees := clustertest.Start(t, config), &ledger{t: t}
	fees.send(c.Nodes[0])
	return c, fees
}

func startFaulty(t *testing.T) (*cluster.Cluster, *ledger) {
	if testing.Short() {
		t.Skip("skipped under -short: it runs real processes")
	}
	self, err := os.Executable()
	must.Do(t, err)
	return start(t, cluster.Config{Program: self})
}

// awaitFailure waits for a node to exit with status 1 and that message.
func awaitFailure(t *testing.T, n *cluster.Node, message string) {
	t.Helper()
	eventually(t, func() error {
		if n.Running() {
			return fmt.Errorf("%s is still running", n.Name)
		}
		return nil
	})
	if n.ExitCode() != 1 {
		t.Fatalf("%s exited with %d, want 1", n.Name, n.ExitCode())
	}
	must.Do(t, logged(n, message))
}

// leanOn proves that n has caught up: the cluster has to manage without a peer.
func leanOn(t *testing.T, c *cluster.Cluster, n *cluster.Node, fees *ledger) {
	t.Helper()
	awaitWhole(t, c)
	c.Nodes[2].Kill()
	fees.audit(n)
}

func awaitNotReady(t *testing.T, n *cluster.Node, why string) {
	t.Helper()
	eventually(t, func() error { return says(fmt.Sprint(n.Get(t.Context(), "/readyz", nil)), why) })
}

// The trap: a fee is on two of three disks, and one of those is wiped. If that
// node voted as before, it would elect the third, which never saw the fee.
func TestEmptyDiskNeverVotesUnderItsOldIdentity(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	keeper, wiped, laggard := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	old := identity(t, wiped)
	laggard.Kill()
	fees.send(keeper)
	keeper.Kill()
	wiped.Kill()
	must.Do(t, wiped.EmptyDisk())
	must.Do(t, wiped.Start())
	must.Do(t, laggard.Start())
	if identity(t, wiped) == old {
		t.Fatal("an empty disk has the old identity")
	}

	// Take away the old-disk check, so that only the identity stands in the way.
	awaitNotReady(t, laggard, "keelhaul vouch")
	must.Do(t, laggard.Post(t.Context(), "/v1/cluster/vouch", nil, nil))
	for until := time.Now().Add(8 * time.Second); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
		for _, n := range []*cluster.Node{wiped, laggard} {
			var state api.State
			if n.Get(t.Context(), "/v1/actors/shipment/1", &state) == nil {
				t.Fatalf("%s answered with position %d, although the last fee is on no running disk", n.Name, state.Position)
			}
		}
	}

	must.Do(t, keeper.Reboot())
	must.Do(t, keeper.Start())
	awaitNotReady(t, keeper, "none yet from n2;")
	must.Do(t, keeper.Post(t.Context(), "/v1/cluster/vouch", nil, nil))
	leanOn(t, c, wiped, fees)
}

func TestOldDiskWaitsForItsWitnessAndIsRebuilt(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	restored, witness, laggard := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	old := identity(t, restored)
	restored.Kill()
	must.Do(t, restored.CopyDisk())
	must.Do(t, restored.Start())
	awaitWhole(t, c)
	laggard.Kill()
	fees.send(witness)
	witness.Kill()
	restored.Kill()
	must.Do(t, restored.RestoreDisk())

	must.Do(t, restored.Reboot())
	must.Do(t, laggard.Reboot())

	// These two would be a majority, and neither has the last round.
	must.Do(t, restored.Start())
	must.Do(t, laggard.Start())
	awaitNotReady(t, laggard, "none yet from n2;")
	if err := restored.Get(t.Context(), "/v1/actors/shipment/1", nil); err == nil {
		t.Fatal("an old disk answered")
	}

	// The old copy is found out. With it goes the one disk that could have shown that the
	// laggard's is no old copy too, so the shards stay down until somebody says so.
	must.Do(t, witness.Start())
	awaitNotReady(t, laggard, "waits for the former disk of n1;")
	if err := witness.Get(t.Context(), "/v1/actors/shipment/1", nil); err == nil {
		t.Fatal("a shard answered with only one disk that is known to be current")
	}
	must.Do(t, laggard.Post(t.Context(), "/v1/cluster/vouch", nil, nil))
	leanOn(t, c, restored, fees)
	must.Do(t, logged(restored, "the disk is out of date"))
	if identity(t, restored) == old {
		t.Fatal("the old disk kept its identity")
	}
}

func TestCrashOfAllIsNotTakenForOldDisks(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	for range 5 {
		for _, n := range c.Nodes {
			n.Kill()
		}
		for _, n := range c.Nodes {
			must.Do(t, n.Start())
		}
		awaitWhole(t, c)
		fees.send(c.Nodes[0])
	}
	fees.audit(c.Nodes[1])
	for _, n := range c.Nodes {
		if logged(n, "out of date") == nil {
			t.Errorf("%s took its disk for an old copy", n.Name)
		}
	}
}

// corruptTables restarts a node so that its rows are in tables, and damages those with that suffix.
func corruptTables(t *testing.T, c *cluster.Cluster, n *cluster.Node, suffix string) {
	n.Kill()
	must.Do(t, n.Start())
	awaitWhole(t, c)
	n.Kill()
	tables, _ := filepath.Glob(filepath.Join(n.Data(), "store-v*", "*"+suffix))
	if len(tables) == 0 {
		t.Fatalf("the story failed: no file ends in %s", suffix)
	}
	for _, path := range tables {
		table, err := os.ReadFile(path)
		must.Do(t, err)
		if len(table) > 100 {
			table[100] ^= 1
		}
		must.Do(t, os.WriteFile(path, table, 0o600))
	}
	must.Do(t, n.Start())
}

func TestCorruptFileStopsTheNodeWhichIsThenRebuilt(t *testing.T) { corruptAndRebuild(t, ".sst") }

// History and receipts are in files of their own.
func TestCorruptRunStopsTheNodeWhichIsThenRebuilt(t *testing.T) { corruptAndRebuild(t, ".run") }

func corruptAndRebuild(t *testing.T, suffix string) {
	c, fees := start(t, cluster.Config{})
	n := c.Nodes[0]
	corruptTables(t, c, n, suffix)
	awaitFailure(t, n, "the disk is corrupt")
	fees.send(c.Nodes[1])

	must.Do(t, n.Start())
	leanOn(t, c, n, fees)
	if !exists(filepath.Join(n.Data(), "set-aside", "1", "CONDEMNED")) {
		t.Fatal("the corrupt store was not kept")
	}
}

func TestCorruptClusterOfOneRefusesToStartEmpty(t *testing.T) {
	c, _ := start(t, cluster.Config{Nodes: 1})
	n := c.Nodes[0]
	corruptTables(t, c, n, ".sst")
	awaitFailure(t, n, "restore the folder from a backup")
	must.Do(t, n.Start())
	awaitFailure(t, n, "as an earlier run found")
}

func TestFullDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	c, fees := start(t, cluster.Config{Isolate: true})
	n := c.Nodes[0]
	id := identity(t, n)
	must.Do(t, os.Remove(filepath.Join(n.Data(), "ballast"))) // so that no start finds room
	must.Do(t, n.FillDisk())
	for n.Running() && fees.rounds < 1000 { // a log has some space set aside
		fees.send(c.Nodes[1])
	}
	awaitFailure(t, n, "the disk is full")
	must.Do(t, os.Truncate(n.Log, 0))
	must.Do(t, n.Start())
	awaitFailure(t, n, "no space left")

	must.Do(t, n.FreeDisk())
	must.Do(t, n.Start())
	leanOn(t, c, n, fees)
	if identity(t, n) != id {
		t.Fatal("a full disk cost the node its data")
	}
}

func TestNodeStartsOnADiskThatHasFilledToTheLastByte(t *testing.T) {
	c, fees := start(t, cluster.Config{Nodes: 1, Isolate: true})
	n := c.Nodes[0]
	n.Kill()
	must.Do(t, n.FillDisk())
	must.Do(t, n.Start())
	awaitWhole(t, c)
	fees.audit(n)
}

func TestFailedSyncStopsTheNodeAndLosesNothing(t *testing.T) {
	c, fees := startFaulty(t)
	n := c.Nodes[0]
	must.Do(t, os.WriteFile(n.Data()+failSyncs, nil, 0o600))
	fees.send(c.Nodes[1])
	awaitFailure(t, n, "input/output error; check the device")

	must.Do(t, os.Remove(n.Data()+failSyncs))
	must.Do(t, n.Start())
	leanOn(t, c, n, fees)
}

func TestStalledDiskGivesUpItsShardsUntilItRecovers(t *testing.T) {
	c, fees := startFaulty(t)
	n := c.Nodes[0]
	must.Do(t, os.WriteFile(n.Data()+stallSyncs, nil, 0o600))
	fees.send(c.Nodes[1])
	awaitNotReady(t, n, "its disk has stalled")
	fees.audit(n) // it still passes sends on

	must.Do(t, os.Remove(n.Data()+stallSyncs))
	leanOn(t, c, n, fees)
}
