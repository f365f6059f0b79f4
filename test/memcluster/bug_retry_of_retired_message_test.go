package memcluster_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type (
	till      struct{ Cents int }
	spareTill struct{ Cents int }
	tillEntry struct{ Cents int }
	tillDebit struct{ Cents int }
	tillSpare struct{ Cents int }
)

func (m tillEntry) Answer(t *actor.Turn[till]) (int, error) {
	t.State.Cents += m.Cents
	return t.State.Cents, nil
}

func (m tillDebit) Apply(t *actor.Turn[till]) error {
	t.State.Cents -= m.Cents
	return nil
}

func (tillSpare) Apply(*actor.Turn[spareTill]) error { return nil }

// A release removes a message and a type, and takes another message from actors only. Retries get their
// first answers from every mix of releases, and once it is rolled out new ids are rejected.
func TestBugRetryOfRetiredMessage(t *testing.T) {
	before := []actor.Definition{
		actor.Define("till", actor.OnQuestion[tillEntry]("pay"), actor.On[tillDebit]("refund")),
		actor.Define("spare", actor.On[tillSpare]("pay")),
	}
	memcluster.Run(t, before, func(t *testing.T, c *memcluster.Cluster) {
		after, err := actor.Registry(actor.Define("till", actor.On[tillDebit]("refund", actor.Internal)))
		c.Must(err)
		c.Found(3)
		sent := []struct {
			typ, name, reply string
			rejection        api.Code
		}{
			{"till", "pay", "900", api.CodeUnknownMessage},
			{"till", "refund", "null", api.CodeForbidden},
			{"spare", "pay", "null", api.CodeUnknownType},
		}
		const body = `{"Cents":900}`
		retry := func(when string, duplicate bool) {
			for _, s := range sent {
				for _, key := range []string{"a", "b", "c", "d"} {
					m := client.Message{Type: s.typ, Key: key, Name: s.name, ID: s.name, Body: []byte(body)}
					if ack, err := c.Client.Send(t.Context(), m); err != nil || ack.Duplicate != duplicate || string(ack.Reply) != s.reply {
						t.Errorf("%s, %s/%s %s got %+v, %v", when, s.typ, key, s.name, ack, err)
					}
					for _, n := range c.Nodes {
						if status := sendAlone(t, c, n, m); status != 200 {
							t.Errorf("%s, %s/%s %s got %d from %s", when, s.typ, key, s.name, status, n.URL)
						}
					}
				}
			}
		}
		retry("at first", false)
		for _, n := range c.Nodes {
			c.Must(n.Stop())
			n.Config.Types = after
			n.Start()
			time.Sleep(10 * time.Second)
			retry("once "+n.URL+" is upgraded", true)
		}

		for _, s := range sent {
			for id, body := range map[string]string{"new": body, s.name: `{"Cents":1}`} {
				m := client.Message{Type: s.typ, Key: "a", Name: s.name, ID: id, Body: []byte(body)}
				want := s.rejection
				if id == s.name { // without the message's type, other bytes may be the same event
					want = api.CodeIDUnverified
				}
				if _, err := c.Client.Send(t.Context(), m); !api.HasCode(err, want) {
					t.Errorf("%s %s with the id %q and %s got %v", s.typ, s.name, id, body, err)
				}
			}
		}
		if state, err := c.Client.Read(t.Context(), "till", "a"); err != nil || state.Position != 2 {
			t.Errorf("the till is at %d: %v", state.Position, err)
		}
	})
}

func sendAlone(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, m client.Message) (status int) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, n.URL+"/v1/actors/"+m.Type+"/"+m.Key+"/"+m.Name, bytes.NewReader(m.Body))
	c.Must(err)
	request.Header.Set(api.HeaderID, m.ID)
	response, err := c.HTTP.Do(request)
	c.Must(err)
	response.Body.Close()
	return response.StatusCode
}

func TestBugMisspeltMessageIsNeverInDoubt(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("till", actor.On[tillDebit]("refund"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 3`)
		c.Net.Freeze(c.Nodes[2].IP)
		defer c.Net.Thaw(c.Nodes[2].IP)
		var sends sync.WaitGroup
		var unsettled atomic.Int32
		for key := range 30 {
			sends.Go(func() {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprint(c.Nodes[0].URL, "/v1/actors/till/", key, "/refnud"), strings.NewReader("{}"))
				request.Header.Set(api.HeaderID, "1")
				request.Header.Set(api.HeaderTimeout, "500")
				response, err := c.HTTP.Do(request)
				if err != nil {
					t.Error(err)
					return
				}
				if response.Body.Close(); response.StatusCode == http.StatusTooManyRequests {
					unsettled.Add(1)
				} else if response.StatusCode != http.StatusNotFound {
					t.Errorf("a message that nobody has applied, or will, got %d", response.StatusCode)
				}
			})
		}
		if sends.Wait(); unsettled.Load() == 0 {
			t.Error("no send had to wait for the paused host")
		}
	})
}

func TestBugAskingWhereAWatchStartsTakesNoPlace(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("till", actor.On[tillDebit]("refund"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1)
		sendAlone(t, c, c.Nodes[0], client.Message{Type: "till", Key: "a", Name: "refund", ID: "1", Body: []byte("{}")})
		c.HTTP.Timeout = time.Minute // a watch would never end
		if status, body := c.Nodes[0].Get("/v1/actors/till/a/watch?peek=true"); status != http.StatusOK || body != "id: 1\n\n" {
			t.Errorf("got %d %q", status, body)
		}
	})
}
