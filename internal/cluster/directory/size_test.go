package directory

import (
	"math"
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
