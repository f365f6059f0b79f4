package archive_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/released"
)

// Both sides roll node by node under load, from the first release that had an archive. Each mix makes cuts.
func TestAnArchiveAndItsStandbyGoOnThroughAnUpgrade(t *testing.T) {
	first := func(r released.Release) bool { return r.ClusterVersion == journal.ArchiveVersion }
	release := released.All[slices.IndexFunc(released.All, first)]
	old, oldCLI := release.Build(t, "examples/parcelwise"), release.Build(t, "cmd/keelhaul")
	program, cli := clustertest.Build(t, "examples/parcelwise"), clustertest.Build(t, "cmd/keelhaul")
	place := filepath.Join(t.TempDir(), "archive")
	east := region{clustertest.Start(t, cluster.Config{Program: old, Nodes: 3, Shards: 5, Secure: true}), t, oldCLI}
	west := region{clustertest.Start(t, cluster.Config{Program: old, Nodes: 3, Secure: true}), t, oldCLI}
	recorder, began, stopLoad := east.startLoad()
	defer stopLoad()
	east.keelhaul("archive start "+place+" --wait 3m", 0, "It has a cut")
	for _, n := range west.Nodes {
		n.Kill()
	}
	for _, n := range west.Nodes {
		must.Do(t, n.EmptyDisk())
		must.Do(t, n.Start())
	}
	west.keelhaul("standby "+place+" --nodes 3", 0, "following")
	early := east.awaitCut(place)

	east.cli, west.cli = cli, cli
	for _, side := range []region{west, east} {
		for _, n := range side.Nodes {
			must.Do(t, n.Terminate(t.Context()))
			n.Program = program
			must.Do(t, n.Start())
			east.awaitCut(place)
		}
	}
	a := archive.In(objects.Folder(place))
	last := must.Get(a.Record(t.Context(), east.awaitCut(place).Record))
	before := must.Get(a.Record(t.Context(), early.Record))
	if sameGenerations(before, last) != len(before.Generations) {
		t.Errorf("%+v became %+v", before.Generations, last.Generations)
	}
	east.keelhaul("archive extract "+place+" "+t.TempDir()+" --at "+archive.Stamp(early.Until), 0, "Wrote backup")

	east.awaitCut(place)
	time.Sleep(500 * time.Millisecond)
	for _, n := range east.Nodes {
		n.Kill()
	}
	stopLoad()
	west.keelhaul("promote --primary-is-down --timeout 2m", 0, "serves")
	west.wantCut(west.newestCut(place), recorder, began)
}
