package ledger_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/ledger"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// inbox keeps the numbers that it is sent, once its program is mended.
type inbox struct{ Got []int }

var mended atomic.Bool

type (
	forward struct {
		Number int
		To     actor.Key[inbox] // or else to itself, by a timer
	}
	number struct{ N int }
)

func (m forward) Apply(t *actor.Turn[inbox]) error {
	if m.To != "" {
		actor.Send(t, m.To, number{m.Number})
	} else {
		t.SetTimer("soon", 0, number{m.Number})
	}
	return nil
}

func (m number) Apply(t *actor.Turn[inbox]) error {
	if !mended.Load() {
		panic("a bug")
	}
	t.State.Got = append(t.State.Got, m.N)
	return nil
}

func TestRestoreKeepsCollectionsEndsAndParkedMessages(t *testing.T) {
	const (
		closed       key              = "closed"
		sender, sink actor.Key[inbox] = "sender", "sink"
		entries                       = 1000 // enough to be dropped as a span
	)
	mended.Store(false)
	store, _ := backup.OpenStore(t.TempDir())
	inboxes := actor.Define("inbox", actor.On[forward]("forward"), actor.On[number]("number"))
	memcluster.Run(t, []actor.Definition{ledger.Books, inboxes}, func(t *testing.T, c *nodes) {
		c.Found(3, `"shards": 3`)
		ctx := t.Context()
		fill := func() {
			for _, to := range []key{book, closed} {
				c.Must(client.Send(ctx, c.Client, "fill", to, ledger.Fill{Count: entries}))
			}
		}
		fill()
		c.Must(client.Send(ctx, c.Client, "close", closed, ledger.Close{}))
		for _, m := range []forward{{1, sink}, {2, sink}, {3, ""}} {
			c.Must(client.Send(ctx, c.Client, fmt.Sprint(m.Number), sender, m))
		}
		time.Sleep(time.Minute)

		c.ReplaceByBackup(store)
		fill() // late duplicates
		if seen := post(t, c, "post", ledger.Post{Key: ledger.Numbered(7), Amount: 5}); seen.Was != 1 || seen.Len != entries {
			t.Errorf("a turn saw %+v", seen)
		}
		expect(t, c.Nodes[0], "/v1/actors/book/closed/collections/entries", 200, `"length":0,"items":[]`)
		if parked := get[api.StuckList](c, "/v1/parked").Messages; len(parked) != 2 {
			t.Errorf("want the first piece of mail and the timer parked, got %+v", parked)
		}

		c.Must(client.Send(ctx, c.Client, "4", sender, forward{4, sink}))
		mended.Store(true)
		time.Sleep(6 * time.Minute) // until they are retried
		for key, want := range map[actor.Key[inbox]][]int{sink: {1, 2, 4}, sender: {3}} {
			state, err := client.Read(ctx, c.Client, key)
			if c.Must(err); !slices.Equal(state.Got, want) {
				t.Errorf("%s got %v, want %v", key, state.Got, want)
			}
		}
		expect(t, c.Nodes[0], "/v1/parked", 200, `"messages":[]`)
	})
}
