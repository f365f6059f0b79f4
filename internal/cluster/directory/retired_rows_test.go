package directory

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// retireDisks adds the rows of long-gone disks, which take about so many bytes. They are few and large, to save time.
func (c *testCluster) retireDisks(bytes int) {
	const rowBytes, perVersion = 64 << 10, 64
	name := strings.Repeat("n", rowBytes)
	for first := 0; first*rowBytes < bytes; first += perVersion {
		var rows placement.Rows
		for i := range perVersion {
			rows.Members = append(rows.Members, placement.Member{ID: ident.Node(1000 + first + i), Name: name, State: placement.Retired})
		}
		leader, amendment := c.directoryLeader(), encodeRows(rows)
		amendment.Base = leader.Table().Version
		c.must(leader.order(c.Context(), leader.Table(), &pb.Request{Kind: &pb.Request_Amend{Amend: amendment}}))
		c.awaitWhole(10 * time.Second)
	}
}

// The rows of retired disks have outgrown a Raft entry, and a recovery must write the whole table.
func TestBugRetiredRowsBlockRecovery(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		c.mark()
		c.retireDisks(limits.Entry)
		retired := len(c.nodes[0].Table().Retired)
		for _, n := range c.nodes[1:] {
			n.kill()
		}
		time.Sleep(15 * time.Second)
		c.recoverOn(c.nodes[0])
		for _, n := range c.nodes[1:] {
			n.wipe()
		}
		c.awaitWhole(time.Minute)
		kept, err := replicated.read(c.nodes[1].Disk.DB)
		if c.must(err); len(kept.Retired) != retired+2 {
			c.Errorf("the directory has %d of %d retired disks", len(kept.Retired), retired+2)
		}
	})
}

// A node that joins, or hears of a recovered directory, fetches the whole table. It must learn of every retired disk.
func TestBugRetiredRowsOutgrowAFrame(t *testing.T) {
	withCluster(t, 2, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 2, Replicas: 1, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		sender, name := c.nodes[0], strings.Repeat("n", 16<<10) // the rows are few and large, to save time
		var rows placement.Rows
		for i := range 100 << 20 / len(name) {
			rows.Members = append(rows.Members, placement.Member{ID: ident.Node(1000 + i), Name: name, State: placement.Retired, Stamp: 1})
		}
		want := sender.Table().With(sender.Table().Version, rows)
		sender.table.Store(want)
		got, err := c.nodes[1].fetch(c.Context(), sender.Self.ID, nil)
		if c.must(err); got.Version != want.Version || !sameRows(got.Members, want.Members) || !sameRows(got.Retired, want.Retired) {
			c.Errorf("it knows %d of %d retired disks", len(got.Retired), len(want.Retired))
		}
	})
}

func sameRows(a, b []placement.Member) bool {
	byID := func(a, b placement.Member) int { return cmp.Compare(a.ID, b.ID) }
	return slices.Equal(slices.SortedFunc(slices.Values(a), byID), slices.SortedFunc(slices.Values(b), byID))
}

// manyMembers is a table of several pages, whose rows share their stamps in tens.
func manyMembers() *placement.Table {
	name := strings.Repeat("n", pageBytes/16)
	var rows placement.Rows
	for i := range 64 {
		rows.Members = append(rows.Members, placement.Member{ID: ident.Node(1000 - i), Name: name, Seat: i, Stamp: uint64(1 + i/10)})
	}
	return (*placement.Table)(nil).With(10, rows)
}

// A disk that is retired after its row was sent must not stay a member in the receiver's table.
func TestPagesAddUpToTheLastTable(t *testing.T) {
	for _, base := range []uint64{0, 1} {
		table, pages := manyMembers(), 0
		old := (*placement.Table)(nil).With(base, placement.Rows{Members: table.Members[:10*base]})
		a, err := inPages(new(pb.Cursor), func(from *pb.Cursor) (*pb.Answer, error) {
			retired := table.Members[pages*7]
			retired.State = placement.Retired
			table = table.With(table.Version+1, placement.Rows{Members: []placement.Member{retired}}.Stamped(table.Version+1))
			pages++
			var a pb.Answer
			a.Update, a.NextPage = page(base, table, from)
			return &a, nil
		})
		if err != nil || pages < 4 {
			t.Fatal(pages, err)
		}
		got := old.With(a.Update.Version, decodeRows(a.Update))
		if got.Version != table.Version || !sameRows(got.Members, table.Members) || !sameRows(got.Retired, table.Retired) {
			t.Errorf("from version %d: %d members and %d retired, want %d and %d", base, len(got.Members), len(got.Retired), len(table.Members), len(table.Retired))
		}
	}
}

// A recovery may bring back earlier rows, under their earlier stamps.
func TestPagesOfTwoLineagesAreNotMixed(t *testing.T) {
	table := manyMembers()
	_, err := inPages(new(pb.Cursor), func(from *pb.Cursor) (*pb.Answer, error) {
		var a pb.Answer
		a.Update, a.NextPage = page(0, table, from)
		table = table.With(placement.NextRestart(0), placement.Rows{})
		return &a, nil
	})
	if err == nil {
		t.Error("they were")
	}
}
