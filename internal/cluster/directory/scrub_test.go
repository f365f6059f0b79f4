package directory

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// damageUnread gives the running store a file that nothing reads, and spoils it.
func (n *testNode) damageUnread() {
	const store = "data/store-v2/"
	table := n.Disk.NewTable()
	n.c.must(errors.Join(table.Set([]byte{disk.KindReceipt}, []byte("an old receipt")), table.Close(), n.Disk.Ingest([]*disk.Table{table})))
	names, err := n.fs.List(store)
	n.c.must(err)
	f, err := n.fs.OpenReadWrite(store+names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".run") })], "")
	n.c.must(err)
	_, err = f.WriteAt([]byte("damage"), 5)
	n.c.must(errors.Join(err, f.Close()))
}

func TestNoPlanCountsOnASurvivorsUnreadDamage(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		survivor := c.nodes[0]
		c.condemn(c.nodes[1:]...)
		survivor.damageUnread()
		_, err := survivor.Recover(c.Context(), api.Recover{})
		if c.mustFail(err, api.CodeConflict); !errors.Is(survivor.Disk.Err(), disk.ErrCorrupt) {
			t.Fatalf("it says %v, and its disk %v", err, survivor.Disk.Err())
		}
		survivor.kill()
		survivor.start()
		time.Sleep(10 * time.Second)
		if plan := c.salvage(survivor); len(plan.Replace) != 3 {
			t.Errorf("the plan draws on %v", plan.Replace)
		}
		c.awaitWhole(2 * time.Minute)
	})
}
