package directory

import (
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
