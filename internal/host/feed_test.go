package host_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
)

func TestLargeStateHasAPageToItselfAndIsShownOnlyWithRoom(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		w.workspace = 24 << 20
		w.moveTo(w.Nodes[1])
		w.Must(w.send("large", note{Line: "x", Repeat: limits.FeedFull}).err)
		feeds := host.NewFeeds(w.host.Load())
		q := api.FeedCopyRead{Type: "diary", From: journal.CursorAt(0), End: ident.Slices, Limit: 100, Bytes: limits.FeedFull}
		read := func(counted time.Duration) (api.FeedActors, error) {
			ctx, cancel := context.WithTimeout(t.Context(), counted)
			t.Cleanup(cancel)
			return feeds.Actors(ctx, q)
		}
		_, err := read(5 * time.Second)
		w.Must(err)
		w.nextView.Store(new(func() { t.Error("a second one is shown while the first has the room") }))
		if _, err := read(time.Second); !api.HasCode(err, api.CodeOverloaded) {
			t.Errorf("the second reader got %v", err)
		}
		w.nextView.Store(nil)

		const small = "abcdefgh"
		for _, key := range small {
			w.Must(w.send(string(key), note{Line: "x"}).err)
		}
		got := 0
		for pages := 0; pages < 3 && got <= len(small); pages++ {
			time.Sleep(5 * time.Second)
			page, err := read(time.Second)
			w.Must(err)
			if got, q.From = got+page.Count, page.Next; len(page.JSON) > limits.FeedFull && page.Count > 1 {
				t.Errorf("its page has %d states", page.Count)
			}
		}
		if got != len(small)+1 {
			t.Errorf("the pages have %d states", got)
		}
	})
}
