package router_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type doze struct{ Ms int }

func (d doze) Apply(*actor.Turn[sleeper]) error {
	time.Sleep(time.Duration(d.Ms) * time.Millisecond)
	return nil
}

// At the host's own gateway a batch is cut into tasks. From another its sends come singly, and are joined.
func TestSendsThatShareATaskAreAnsweredApart(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("sleeper", actor.On[doze]("doze"), actor.On[blink]("blink"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		for _, via := range c.Nodes {
			time.Sleep(5 * time.Second)
			var batch api.Batch
			for i := range 600 {
				batch.Sends = append(batch.Sends, api.Send{Type: "sleeper", Key: fmt.Sprint(i), Message: "blink", ID: via.URL, Body: []byte("{}")})
			}
			const slow = 300
			batch.Sends[slow].Message, batch.Sends[slow].Body = "doze", []byte(`{"Ms": 900}`)
			body, _ := json.Marshal(batch)
			request, _ := http.NewRequest(http.MethodPost, via.URL+"/v1/batch", bytes.NewReader(body))
			request.Header.Set(api.HeaderTimeout, "800")
			response, err := c.HTTP.Do(request)
			c.Must(err)
			var answer api.BatchResults
			c.Must(json.NewDecoder(response.Body).Decode(&answer))
			response.Body.Close()
			for i := range batch.Sends {
				if err := answer.Results[i].Err; (err != nil) != (i == slow) {
					t.Errorf("send %d by %s got %v", i, via.URL, err)
				}
			}
		}
		time.Sleep(time.Second)
	})
}

type blink struct{}

func (blink) Apply(*actor.Turn[sleeper]) error { return nil }
