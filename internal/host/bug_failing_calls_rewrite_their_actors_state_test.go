package host_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

func TestBugFailingCallsRewriteTheirActorsState(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const stateBytes = 200_000
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, func(context.Context, int) error { return errors.New("down") })}
		w.moveTo(w.Nodes[1])
		w.Must(w.send("a", note{Line: "x", Repeat: stateBytes}).err)
		w.run("a", "pay", errand{Call: "bank", Request: "1"})
		time.Sleep(time.Second)
		before := w.node.Disk.DB.Stats().Logged
		earlier, _, _ := bank.seen()
		time.Sleep(2 * time.Minute)
		attempts, _, _ := bank.seen()
		if each := int(w.node.Disk.DB.Stats().Logged-before) / (attempts - earlier); each > stateBytes/2 {
			t.Errorf("each failed attempt has written %d bytes", each)
		}
	})
}
