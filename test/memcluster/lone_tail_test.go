package memcluster_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A cluster of one loses power, and so has no page and no record of a close. Its last frames then read as blank.
func TestLoneNodeMissesABlankTailAfterAPowerCut(t *testing.T) {
	memcluster.Run(t, twinsTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		n := c.Nodes[0]
		for i := range 5 {
			twinsPay(t, c, n, 1, fmt.Sprint("payment-", i))
		}
		n.PowerOff()
		sound := n.CopyDisk()

		const store = memcluster.Data + "/store-v2/"
		names, err := n.FS.List(store)
		c.Must(err)
		for _, name := range names {
			f, err := n.FS.OpenReadWrite(store+name, vfs.WriteCategoryUnspecified)
			c.Must(err)
			content, err := io.ReadAll(f)
			c.Must(err)
			if at := bytes.Index(content, []byte("payment-4")); at >= 0 && strings.HasPrefix(name, "wal-") {
				at &^= 4095
				_, err = f.WriteAt(make([]byte, len(content)-at), int64(at))
				c.Must(err)
			}
			c.Must(f.Close())
		}
		n.Start()
		time.Sleep(10 * time.Second)
		if paid, ok := twinsPaid(c, n, 1); ok {
			t.Fatalf("the node is ready, and has %d cents of the 5 that it acknowledged", paid)
		}
		if err := n.Stop(); err == nil || !strings.Contains(err.Error(), "the log is damaged") {
			t.Errorf("it ends with %v", err)
		}

		n.FS = sound
		n.Start()
		time.Sleep(10 * time.Second)
		if paid, _ := twinsPaid(c, n, 1); paid != 5 {
			t.Errorf("without the damage it has %d cents", paid)
		}
	})
}
