package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/backup"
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
