package router_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type inbox struct{}

type note struct{}

func (note) Apply(*actor.Turn[inbox]) error { return nil }

// Every door waits for the election, and not for a time-out of its own.
func TestNoDoorWaitsLongForASilentHost(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("inbox", actor.On[note]("note"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(7, `"shards": 7`)
		var place struct {
			Host     string
			Replicas []string
		}
		_, body := c.Nodes[0].Get("/v1/actors/inbox/a/placement")
		c.Must(json.Unmarshal([]byte(body), &place))
		post := func(via *memcluster.Node, id string) error {
			request, _ := http.NewRequest(http.MethodPost, via.URL+"/v1/actors/inbox/a/note", strings.NewReader("{}"))
			request.Header.Set("Idempotency-Key", id)
			response, err := c.HTTP.Do(request)
			if err != nil {
				return err
			}
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				return fmt.Errorf("status %d", response.StatusCode)
			}
			return nil
		}
		doors := map[string]func(id string) error{
			"the Go client's send": func(id string) error {
				_, err := c.Client.Send(t.Context(), client.Message{Type: "inbox", Key: "a", Name: "note", ID: id, Body: []byte("{}")})
				return err
			},
			"the Go client's read": func(string) error {
				_, err := c.Client.Read(t.Context(), "inbox", "a")
				return err
			},
		}
		var host *memcluster.Node
		for _, n := range c.Nodes {
			if n.Config.Name == place.Host {
				host = n
			} else {
				door := fmt.Sprintf("%s, which has a replica: %t", n.Config.Name, slices.Contains(place.Replicas, n.Config.Name))
				doors[door] = func(id string) error { return post(n, id) }
			}
		}

		var all sync.WaitGroup
		for door, call := range doors {
			all.Go(func() {
				for i := range 400 {
					began := time.Now()
					if err := call(fmt.Sprint(door, i)); err != nil || time.Since(began) > 500*time.Millisecond {
						t.Errorf("%s: after %v, the error was %v", door, time.Since(began), err)
					}
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		time.Sleep(4 * time.Second)
		c.Net.Freeze(host.IP)
		defer c.Net.Thaw(host.IP)
		all.Wait()
	})
}
