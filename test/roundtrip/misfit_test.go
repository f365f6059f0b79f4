package roundtrip_test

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

func postTo(c *memcluster.Cluster, n *memcluster.Node, path, id, body string) string {
	request, err := http.NewRequest(http.MethodPost, n.URL+path, strings.NewReader(body))
	c.Must(err)
	request.Header.Set("Idempotency-Key", id)
	response, err := c.HTTP.Do(request)
	c.Must(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	c.Must(err)
	return fmt.Sprint(response.StatusCode, " ", string(answer))
}

func TestBodyThatDoesNotFitIsAppliedByNoRoute(t *testing.T) {
	memcluster.Run(t, cardsOf[named](), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		deploy(c, cardsOf[withPhone]())
		const path, entry = "/v1/actors/card/ada/write", `{"sends":[{"type":"card","key":"ada","message":"write","id":"1",%s}]}`
		expect := func(got, want string) {
			t.Helper()
			if !strings.Contains(got, want) {
				t.Errorf("got %s, want %s", got, want)
			}
		}
		for _, n := range c.Nodes {
			for _, body := range []string{
				`{"Crad":{}}`, `{"Card":{"Nmae":"Ada"}}`, `{"Card":{"Nmae":null}}`, `{"Card":{"Name":null}}`, `{"Card":{"Name":"a","name":"b"}}`,
				`{"Card":{"Name":"a"},"Card":{"Name":"b"}}`, `{"Card":{"Nmae":"` + strings.Repeat("long ", 50_000) + `"}}`,
			} {
				expect(postTo(c, n, path, "1", body), `"status":400`)
				expect(postTo(c, n, "/v1/batch", "1", fmt.Sprintf(entry, `"body":`+body)), `200 {"results":[{"status":400`)
			}
			for _, rest := range []string{`"afer":"0","body":{}`, `"body":{},"body":{}`, `"id":"2","body":{}`} {
				expect(postTo(c, n, "/v1/batch", "1", fmt.Sprintf(entry, rest)), `200 {"results":[{"status":400`)
			}
		}
		const sound = `{"Card":{"Name":"Ada","Phone":"555"}}`
		expect(postTo(c, c.Nodes[0], path, "1", sound), `200 {"position":1,`) // the id is still free

		// An id that has been applied keeps its answer, though the release that is asked would refuse its body.
		deploy(c, cardsOf[named]())
		expect(postTo(c, c.Nodes[1], path, "1", sound), `"duplicate":true`)
		expect(postTo(c, c.Nodes[1], "/v1/batch", "1", fmt.Sprintf(entry, `"body":`+sound)), `"duplicate":true`)
		expect(postTo(c, c.Nodes[1], path, "2", sound), `"status":400`)
	})
}

func TestDeepestBodyComesBackThroughAnyNode(t *testing.T) {
	memcluster.Run(t, []actor.Definition{holds}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		body := `{"Any":` + strings.Repeat("[", api.MaxBodyDepth-1) + strings.Repeat("]", api.MaxBodyDepth-1) + `}`
		answer := postTo(c, c.Nodes[0], "/v1/actors/hold/deep/carried", "1", body)
		for _, n := range c.Nodes {
			if _, history := n.Get("/v1/actors/hold/deep/history"); !strings.Contains(history, body) {
				t.Errorf("the send got %s, and the history is %s", answer, history)
			}
		}
	})
}
