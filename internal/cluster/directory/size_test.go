package directory

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// After a founding or a forced recovery the whole table is written, and only its members can be spread over several commands.
func TestLargestTableFitsInAnEntry(t *testing.T) {
	const (
		huge    = math.MaxUint64
		large   = math.MaxUint32
		retired = 4 // disks for each seat, whose rows stay
	)
	// What a node says of itself must fit in gossip.
	member := &pb.Member{Stamp: huge, Id: huge, Name: strings.Repeat("n", memberlist.MetaMaxSize), Seat: large, State: large, Admitted: huge}
	nodes := slices.Repeat([]uint64{huge}, 10) // two sets of five, in the middle of a move
	shard := &pb.Shard{
		Stamp: huge, Id: large, Start: large, End: large, Generation: huge, Epoch: large,
		Replicas: nodes, Target: nodes, SplitTo: large, Recovering: true, StandIn: huge,
	}
	table := &pb.Update{
		Settings: &pb.Settings{Backup: strings.Repeat("b", maxBackupName)},
		Members:  slices.Repeat([]*pb.Member{member}, (1+retired)*placement.MaxSeats),
		Shards:   slices.Repeat([]*pb.Shard{shard}, 1+ident.Slices),
	}
	if size := table.SizeVT(); size > limits.Entry {
		t.Errorf("it takes %d bytes", size)
	}
}

// retiredInAnyOrder is a table of small rows, whose order says nothing of their stamps.
func retiredInAnyOrder(rows int) *placement.Table {
	table := &placement.Table{Version: uint64(rows), Retired: make([]placement.Member, rows)}
	for i, n := range rand.New(rand.NewPCG(1, 0)).Perm(rows) {
		table.Retired[i] = placement.Member{ID: ident.Node(1 + n), Name: "n", State: placement.Retired, Stamp: uint64(1 + n/3)}
	}
	return table
}

// A page must be made within a call's time, however large the table. Memory stands in for time here, since it does not vary.
func TestBugPageCostsTheWholeTable(t *testing.T) {
	cost := func(rows int) uint64 {
		table := retiredInAnyOrder(rows)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		page(0, table, new(pb.Cursor))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if small, large := cost(100_000), cost(400_000); large > small*3/2 {
		t.Errorf("a page takes %d MiB, and %d MiB of a table four times the size", small>>20, large>>20)
	}
}

func TestPagesBringEachSmallRowOnce(t *testing.T) {
	const rows, base = 150_000, 1000
	table := retiredInAnyOrder(rows)
	a, err := inPages(new(pb.Cursor), func(from *pb.Cursor) (*pb.Answer, error) {
		var a pb.Answer
		a.Update, a.NextPage = page(base, table, from)
		return &a, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	want := slices.DeleteFunc(table.Retired, func(m placement.Member) bool { return m.Stamp <= base })
	if got := decodeRows(a.Update).Members; !sameRows(got, want) {
		t.Errorf("got %d rows, want %d", len(got), len(want))
	}
}
