package memcluster_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// The ways in which a send names its producer.
const alone, inBatch, onBatch = "alone", "in a batch's send", "on a batch"

// chalkAs sends as a producer, and returns the answer.
func chalkAs(c *memcluster.Cluster, n *memcluster.Node, way, id, producer string) string {
	path, body, header := "/v1/actors/slate/a/chalk", "{}", http.Header{api.HeaderID: {id}, api.HeaderProducer: {producer}}
	if producer == "" {
		header.Del(api.HeaderProducer)
	}
	if way == inBatch {
		header = http.Header{}
	} else if way == onBatch {
		producer = ""
	}
	if way != alone {
		header.Del(api.HeaderID)
		path = "/v1/batch"
		body = fmt.Sprintf(`{"sends": [{"type": "slate", "key": "a", "message": "chalk", "id": %q, "producer": %q, "body": {}}]}`, id, producer)
	}
	request := must.Get(http.NewRequest("POST", n.URL+path, strings.NewReader(body)))
	request.Header = header
	response := must.Get(c.HTTP.Do(request))
	defer response.Body.Close()
	return string(must.Get(io.ReadAll(response.Body)))
}

func TestActorRefusesAProducersEarlierEpochs(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("slate", actor.On[chalk]("chalk"))}, func(t *testing.T, c *memcluster.Cluster) {
		const applied, repeated, fenced, invalid = `"duplicate":false`, `"duplicate":true`, `"code":"conflict"`, `"code":"invalid"`
		c.Found(3)
		sender := must.Get(client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Dial: c.Net.Host("10.0.1.2").Dial}))
		defer sender.Close()
		for _, epoch := range []uint64{4, 5} {
			must.Get(sender.Send(t.Context(), client.Message{
				Type: "slate", Key: "a", Name: "chalk", ID: fmt.Sprint("epoch-", epoch), Body: []byte("{}"), Producer: &api.Producer{Stream: 1, Epoch: epoch},
			}))
		}
		sent := 0
		check := func(when string) {
			time.Sleep(30 * time.Second)
			for _, n := range c.Nodes {
				for _, way := range []string{alone, inBatch, onBatch} {
					for _, try := range []struct{ id, producer, want string }{
						{"late", "1-4", fenced}, {"epoch-4", "1-4", repeated}, {"", "1-5", applied}, {"", "2-1", applied}, {"", "", applied},
						{"", "1-0", invalid}, {"", "1", invalid},
					} {
						if sent++; try.id == "" {
							try.id = fmt.Sprint(sent)
						}
						if got := chalkAs(c, n, way, try.id, try.producer); !strings.Contains(got, try.want) {
							t.Errorf("%s, %+v at %s (%s) got %s", when, try, n.Config.Name, way, got)
						}
					}
				}
			}
		}
		check("at first")
		for _, n := range c.Nodes {
			c.Must(n.Stop())
			n.Start()
			check("after a restart")
		}
		must.Get(sender.Send(t.Context(), client.Erasure("slate", "a", "erasure")))
		check("after an erasure")
	})
}
