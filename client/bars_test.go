package client_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A bar stops one sender's earlier copies of one message. It makes no actor, is no receipt, and is never set for a message that was applied.
func TestABarStopsNothingElse(t *testing.T) {
	diaries := []actor.Definition{actor.Define("diary", actor.On[entry]("write"))}
	memcluster.Run(t, diaries, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		const text = "barred"
		send := func(key, id, after, attempt string, status int, says string) {
			t.Helper()
			r, err := http.NewRequest("POST", c.Nodes[0].URL+"/v1/actors/diary/"+key+"/write", strings.NewReader(`{"Text":"`+text+`"}`))
			c.Must(err)
			for name, value := range map[string]string{api.HeaderID: id, api.HeaderAfter: after, api.HeaderAttempt: attempt, "Content-Type": "application/json"} {
				if value != "" {
					r.Header.Set(name, value)
				}
			}
			answer, err := c.HTTP.Do(r)
			c.Must(err)
			defer answer.Body.Close()
			if body, _ := io.ReadAll(answer.Body); answer.StatusCode != status || !strings.Contains(string(body), says) {
				t.Errorf("%q to %s as %q got %d %s", id, key, attempt, answer.StatusCode, body)
			}
		}
		look := func() string {
			status, state := c.Nodes[1].Get("/v1/actors/diary/0")
			_, list := c.Nodes[1].Get("/v1/actors/diary")
			return fmt.Sprint(status, state, list)
		}
		later := []string{"", "other 1", "me 6"}
		before := look()
		spoiled.Store(text, nil)
		for key := range later {
			send(fmt.Sprint(key), "a", "", "me 5 settle", 500, `"settled":true`)
			send(fmt.Sprint(key), "a", "", "me 3 settle", 503, "") // which must not lower it
		}
		spoiled.Delete(text)
		if after := look(); after != before {
			t.Errorf("a bar has turned %s into %s", before, after)
		}

		for i, attempt := range later {
			key := fmt.Sprint(i)
			send(key, "a", "", "me 5", 503, "")
			send(key, "b", "a", "me 4", 425, "")
			send(key, "b", "\xffme a", "me 4", 400, "")
			send(key, "b", "", "me", 400, api.HeaderAttempt)
			send(key, "b", "", "me 4", 200, `"position":1,`)
			send(key, "a", "", attempt, 200, `"duplicate":false`)
			spoiled.Store(text, nil)
			send(key, "a", "", "me 5", 200, `"duplicate":true`)
			send(key, "a", "", "me 7 settle", 200, `"duplicate":true`)
			spoiled.Delete(text)
		}
	})
}
