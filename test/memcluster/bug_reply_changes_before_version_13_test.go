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

// Before version 13 the gate has no record of replies, and a client takes one that only omits fields as it is.
func TestBugReplyChangesBeforeVersion13(t *testing.T) {
	type booked = omittedMode[bookedFirst]
	memcluster.Run(t, quays[int, booked](), func(t *testing.T, c *memcluster.Cluster) {
		foundAtVersion12(c)
		for _, n := range c.Nodes {
			restartWith(n, quays[int, omittedMode[draftFirst]]())
			if err := n.Stop(); errors.Is(err, gate.ErrRefused) {
				return
			}
			n.Start()
		}
		raiseVersion(c)
		got, err := client.Ask(t.Context(), c.Client, "1", actor.Key[quay]("a"), bookBerth[int, booked]{})
		if err == nil {
			t.Errorf("the reply draft is read as %s", must.Get(got.Mode.MarshalText()))
		} else if !errors.Is(err, client.ErrBadReply) {
			t.Fatal(err)
		}
	})
}
