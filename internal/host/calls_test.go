package host_test

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/test/rig"
)

// After a forced recovery of its sender, mail may come again under a new number. Its call must have
// the old key even while the first is still open, and each must have its sequel.
func TestBugMailThatComesAgainKeepsItsKey(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, func(context.Context, int) error {
			time.Sleep(time.Second)
			return nil
		})}
		w.moveTo(w.Nodes[1])
		body, err := json.Marshal(note{Line: "pay", Errand: &errand{Call: "bank", Request: "it"}})
		w.Must(err)
		d := &host.Delivery{Route: journal.Route{From: ident.Actor{Type: "diary", Key: "a"}, To: ident.Actor{Type: "diary", Key: "b"}}}
		for number := range uint64(3) {
			d.Mail = append(d.Mail, &pb.Mail{Number: number + 1, Message: "note", Body: body, Cause: []byte("sixteen bytes...")})
		}
		w.host.Load().Receive(d, func(host.Receipt, error) {})
		time.Sleep(10 * time.Second)
		w.wantLines("b", "pay", "pay", "pay", "did it", "did it", "did it")
		if _, keys, _ := bank.seen(); keys != 1 {
			t.Errorf("the bank was given %d keys", keys)
		}
	})
}

// Sibling mail makes equal calls, on two hosts, and each needs a key of its own. One that comes again keeps its key.
func TestSiblingsNumberTheirEqualCalls(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, func(context.Context, int) error { return nil })}
		body, err := json.Marshal(note{Line: "pay", Errand: &errand{Call: "bank", Request: "it"}})
		w.Must(err)
		for i, own := range []string{"first sibling...", "second sibling..", "first sibling...", "third sibling...", "second sibling.."} {
			if i < 2 {
				w.moveTo(w.Nodes[i+1])
			}
			w.host.Load().Receive(&host.Delivery{
				Route: journal.Route{From: ident.Actor{Type: "diary", Key: "a"}, To: ident.Actor{Type: "diary", Key: "b"}},
				Mail:  []*pb.Mail{{Number: uint64(i + 1), Message: "note", Body: body, Cause: []byte(own + "sixteen bytes...")}},
			}, func(host.Receipt, error) {})
			time.Sleep(time.Second)
			if _, keys, _ := bank.seen(); keys != []int{1, 2, 2, 3, 3}[i] {
				t.Errorf("after %d pieces of mail, the bank has been given %d keys", i+1, keys)
			}
		}
	})
}

func TestBugLongestTimeoutNeverEndsACall(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{Timeout: math.MaxInt64}, func(context.Context, int) error {
			time.Sleep(20 * time.Millisecond)
			return nil
		})}
		w.moveTo(w.Nodes[1])
		w.run("a", "call", errand{Call: "bank", Request: "it"})
		time.Sleep(time.Minute)
		w.wantLines("a", "call", "did it")
	})
}

// The shard takes no turn, and no host keeps it for as long as the call's next attempt is away.
func TestBugFailoversPostponeACall(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		const failures = 12 // after which attempts are 5 to 10 s apart
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, func(_ context.Context, attempt int) error {
			if attempt <= failures {
				return errors.New("down")
			}
			return nil
		})}
		w.moveTo(w.Nodes[1])
		w.run("a", "call", errand{Call: "bank", Request: "it"})
		for attempts := 0; attempts < failures; attempts, _, _ = bank.seen() {
			time.Sleep(100 * time.Millisecond)
		}
		for i := range 6 {
			time.Sleep(3 * time.Second)
			w.moveAgain(w.Nodes[(i+2)%3])
		}
		w.wantLines("a", "call", "did it")
	})
}

// moveAgain is moveTo for a node that may have been the host before.
func (w *world) moveAgain(n *rig.Node) {
	n.Crash()
	n.Restart()
	w.moveTo(n)
}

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
