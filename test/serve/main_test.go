// Package serve_test runs real node processes against bad input and bad disks.
package serve_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// patience is generous, because a busy machine must not fail a test.
const patience = 90 * time.Second

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		serveOnFaultyDisk(os.Args[2:])
	}
	os.Exit(m.Run())
}

// eventually retries until check passes.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func awaitWhole(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	start := time.Now()
	must.Do(t, c.AwaitWhole(ctx))
	t.Logf("whole after %v", time.Since(start).Round(time.Millisecond))
}

func says(text, want string) error {
	if !strings.Contains(text, want) {
		return fmt.Errorf("want %q in:\n%s", want, text)
	}
	return nil
}

func logged(n *cluster.Node, want string) error {
	log, _ := os.ReadFile(n.Log)
	return says(string(log), want)
}

// identity is what a node that answers calls its own disk.
func identity(t *testing.T, n *cluster.Node) (id string) {
	t.Helper()
	eventually(t, func() error {
		var view api.Cluster
		err := n.Get(t.Context(), "/v1/cluster", &view)
		for _, peer := range view.Nodes {
			if peer.Name == n.Name {
				id = peer.ID
			}
		}
		return err
	})
	return id
}

// ledger sends rounds of fees, one to each of enough shipments to touch every
// shard, and knows what they must add up to.
type ledger struct {
	t      *testing.T
	rounds int
}

const shipments = 200

// send sends one more round through n, until all of it is acknowledged.
func (l *ledger) send(n *cluster.Node) {
	l.t.Helper()
	l.rounds++
	var batch api.Batch
	for i := range shipments {
		batch.Sends = append(batch.Sends, api.Send{
			Type: "shipment", Key: fmt.Sprint(i), Message: "customs_fee", ID: fmt.Sprint(l.rounds),
			Body: []byte(`{"account": "acme", "cents": 1}`),
		})
	}
	eventually(l.t, func() error {
		var answer api.BatchResults
		if err := n.Post(l.t.Context(), "/v1/batch", batch, &answer); err != nil {
			return err
		}
		for i, r := range answer.Results {
			if r.Err != nil {
				return r.Err
			} else if int(r.Ack.Position) != l.rounds {
				l.t.Fatalf("fee %d of shipment %d took position %d", l.rounds, i, r.Ack.Position)
			}
		}
		return nil
	})
}

// audit sends a last round through n, whose positions show any lost fee, and
// checks that every fee was charged once.
func (l *ledger) audit(n *cluster.Node) {
	l.t.Helper()
	l.send(n)
	eventually(l.t, func() error {
		var account struct {
			State struct{ Charges int }
		}
		err := n.Get(l.t.Context(), "/v1/actors/account/acme", &account)
		if err == nil && account.State.Charges != l.rounds*shipments {
			err = fmt.Errorf("%d charges for %d fees", account.State.Charges, l.rounds*shipments)
		}
		return err
	})
}
