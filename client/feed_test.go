package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type logbook struct{ Entries int }

type logbookEntry struct {
	Text string `json:"text"`
}

func (logbookEntry) Apply(t *actor.Turn[logbook]) error {
	t.State.Entries++
	return nil
}

// The last page has been fetched before the last turn is sent, and must not end the reading.
func TestFeedThatIsReadAheadMissesNoTurn(t *testing.T) {
	logbooks := actor.Define("logbook", actor.Feed[logbook](), actor.On[logbookEntry]("entry"))
	memcluster.Run(t, []actor.Definition{logbooks}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		send := func(id int) {
			body := fmt.Appendf(nil, `{"text": %q}`, strings.Repeat("n", 300<<10))
			_, err := c.Client.Send(t.Context(), client.Message{Type: "logbook", Key: "a", Name: "entry", ID: fmt.Sprint(id), Body: body})
			c.Must(err)
		}
		for id := range 5 {
			send(id)
		}
		var ids string
		for page, err := range c.Client.Feed(t.Context(), []string{"logbook"}, client.FeedOptions{Limit: 2, UntilCaughtUp: true}) {
			c.Must(err)
			for _, turn := range page.Turns {
				ids += turn.ID
			}
			if time.Sleep(time.Second); ids == "0123" {
				send(5)
			}
		}
		if ids != "012345" {
			t.Errorf("it read %s", ids)
		}
	})
}
