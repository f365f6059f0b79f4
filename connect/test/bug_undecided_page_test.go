//go:build openbugs

package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugUndecidedPageIsWrittenTwice(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*hungPage){
		"a control with the decision noted": func(h *hungPage) { h.note("") },
		"without it":                        func(h *hungPage) { h.fence() },
	} {
		t.Run(name, func(t *testing.T) {
			h := hangAPage(t, hanging{cursor: true})
			h.startBroker()
			h.abort() // the page that follows has a true turn, and the cursor behind that
			h.pay("b", 1)
			topicID, saved, _ := strings.Cut(string(h.cursor.Value), " ")
			turn, cursor, reader := record("shipment/b", "{}"), with(h.cursor), h.client()
			defer reader.Close()
			for page, err := range reader.Feed(t.Context(), []string{"shipment"}, client.FeedOptions{Cursor: saved, Part: "1/1", States: true}) {
				must.Do(t, err)
				if len(page.Turns) > 0 {
					cursor.Value = []byte(topicID + " " + page.Cursor)
					break
				}
			}
			turn.Topic, cursor.Topic = h.out, h.cursors
			h.commitWithoutALeader(turn, cursor)
			forget(h)
			h.startBroker()
			h.sink.start()
			h.sink.says("ready\n")
			h.pay("c", 1)
			out := h.followTopic(h.out)
			count := func(key string) int {
				return len(slices.DeleteFunc(slices.Clone(out()), func(r *kgo.Record) bool { return string(r.Key) != key }))
			}
			eventually(t, 1, func() any { return count("shipment/c") })
			if n := count("shipment/b"); n != 1 {
				t.Errorf("the topic has the turn %d times", n)
			}
		})
	}
}
