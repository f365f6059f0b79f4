//go:build openbugs

package memcluster_test

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// Before version 13 the gate has no record of replies, and a receipt does not say which release wrote its reply.
func TestBugReplyChangesBeforeVersion13(t *testing.T) {
	type draft = omittedMode[draftFirst]
	memcluster.Run(t, quays[int, draft](), func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.Types = must.Get(actor.Registry(quays[int, omittedMode[bookedFirst]]()...))
		}
		foundAtVersion12(c)
		if len(c.Nodes) != 3 {
			t.Fatal("some nodes have the later release")
		}
		must.Get(c.Client.Send(t.Context(), must.Get(client.EncodeQuestion(c.Client, "1", "a", bookBerth[int, draft]{}))))
		for _, n := range c.Nodes {
			restartWith(n, quays[int, draft]())
			if err := n.Stop(); errors.Is(err, gate.ErrRefused) {
				return
			}
			n.Start()
		}
		raiseVersion(c)
		got, err := client.Ask(t.Context(), c.Client, "1", actor.Key[quay]("a"), bookBerth[int, draft]{})
		if err == nil {
			t.Errorf("the first reply, booked, is read as %s", must.Get(got.Mode.MarshalText()))
		} else if !errors.Is(err, client.ErrBadReply) {
			t.Fatal(err)
		}
	})
}
