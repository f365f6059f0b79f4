package memcluster_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two nodes take a backup's rows and are lost before the restore has finished. The third had missed those rows.
func TestBugRecoveryDuringARestore(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		store := b.backUp()
		b.wipe()
		survivor, lost := b.Nodes[0], b.Nodes[1:]
		target := b.target()
		target.URLs = []string{lost[0].URL, survivor.URL}
		var refusal error
		target.HTTP = &http.Client{Transport: &beforeRequest{RoundTripper: b.HTTP.Transport, path: "/v1/restore/finish", done: make(chan struct{}), f: func() {
			for _, n := range lost {
				n.Kill()
			}
			survivor.Start()
			time.Sleep(15 * time.Second)
			oldDisksCall(b.Cluster, survivor, "/v1/cluster/vouch", "{}")
			time.Sleep(5 * time.Second)
			_, refusal = staleSurvivorRecover(b.Cluster, survivor)
		}}}
		_, err := backup.Restore(t.Context(), store, target, atStep("Loading", func() {
			survivor.Kill()
			time.Sleep(5 * time.Second)
		}))
		time.Sleep(10 * time.Second)
		if paid, ok := twinsPaid(b.Cluster, survivor, 1); err == nil {
			t.Fatalf("the restore has succeeded, and the shipment has %d of 5 cents (answered: %v)", paid, ok)
		}
		if refusal == nil || !strings.Contains(refusal.Error(), "restore again") {
			t.Errorf("the recovery ended with %v", refusal)
		}
	})
}

// The survivor has heard that the restore is over, but has not caught up.
func TestReplicaThatMissedTheEndOfARestoreIsNoKeeper(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 5`)
		b, survivor := &books{Cluster: c, t: t}, c.Nodes[4]
		payEachShipment(t, c, survivor, "first")
		store := b.backUp()
		b.wipe()
		_, err := backup.Restore(t.Context(), store, b.target(), atStep("Loading", func() {
			survivor.Kill()
			time.Sleep(5 * time.Second)
		}))
		c.Must(err)
		time.Sleep(5 * time.Second)
		var fellows []*memcluster.Node
		for i := 0; !slices.Contains(fellows, survivor); i++ {
			fellows = staleSurvivorReplicas(c, c.Nodes[0], i)
		}
		for _, n := range c.Nodes[:4] {
			if slices.Contains(fellows, n) {
				n.Kill()
			}
		}
		survivor.Start()
		time.Sleep(15 * time.Second)
		if _, err := staleSurvivorRecover(c, survivor); err == nil || !strings.Contains(err.Error(), "missed the end of its restore") {
			t.Errorf("the recovery ended with %v", err)
		}
	})
}
