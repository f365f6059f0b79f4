package directory

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// threeVersions is a founded table, the next with a repair under way, and one of a
// later lineage that knows nothing of that.
func threeVersions(t testing.TB) (first, second, forced *placement.Table) {
	var members []placement.Member
	for i := range ident.Node(5) {
		members = append(members, placement.Member{ID: i + 1, Name: fmt.Sprint("n", uint64(i)), Addr: "a:1", URL: "u", Machine: "m", Zone: "z"})
	}
	first, err := placement.Found(7, 1, members, placement.Charter{Shards: 4})
	if err != nil {
		t.Fatal(err)
	}
	rows := placement.Plan(first, placement.Outlook{Absent: map[ident.Node]time.Duration{1: time.Hour}, Moves: 4})
	rows.Members = []placement.Member{{ID: 9, Name: "late", Seat: 5, State: placement.Draining, Admitted: 2}}
	return first, first.With(2, rows.Stamped(2)), first.With(placement.NextRestart(0), placement.Rows{})
}

func TestMachineComparesAndSets(t *testing.T) {
	db, closer, err := disk.NewMemoryStore()
	if err != nil {
		t.Fatal(err)
	}
	defer closer.Close()
	first, second, forced := threeVersions(t)
	for i, step := range []struct {
		update *pb.Update
		fits   bool
		want   *placement.Table
	}{
		{diff(1, second), false, nil},
		{diff(0, first), true, first},
		{diff(0, second), false, first},
		{diff(1, second), true, second},
		{diff(1, second), false, second},
		{diff(2, forced), true, forced},
	} {
		b := db.NewBatch()
		fits, err := Machine{}.Apply(&replication.Tx{Read: db, Write: b}, codec.Encode(step.update))
		if err != nil || fits != step.fits || b.Commit() != nil {
			t.Fatalf("step %d: %v, %v", i, fits, err)
		}
		if got, err := replicated.read(db); err != nil || !reflect.DeepEqual(got, step.want) {
			t.Fatalf("step %d: read %+v, %v; want %+v", i, got, err, step.want)
		}
	}
}

// Whatever a peer sends, a table that is accepted is safe to use.
func FuzzPatch(f *testing.F) {
	first, second, forced := threeVersions(f)
	for _, u := range []*pb.Update{diff(0, first), diff(1, second), diff(1, forced)} {
		f.Add(codec.Encode(u))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var u pb.Update
		if u.UnmarshalVT(data) != nil {
			return
		}
		_, _ = amend(first, &u)
		table, err := patch(first, &u)
		if err != nil {
			return
		}
		for _, slice := range []ident.Slice{0, ident.Slices - 1} {
			nameList(table, table.Locate(slice).Goal())
		}
		placement.Plan(table, placement.Outlook{Moves: 4})
	})
}

func FuzzReport(f *testing.F) {
	_, table, _ := threeVersions(f)
	s := table.Shards[0]
	f.Add(codec.Encode(encodeReport(placement.Report{Shard: s.ID, Range: s.Range, Generation: 2, Voters: s.Goal()})))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r pb.Report
		if r.UnmarshalVT(data) != nil {
			return
		}
		if err := table.With(3, placement.Rows{Shards: table.Absorb(decodeReport(&r))}).Check(); err != nil {
			t.Fatal(err)
		}
	})
}
