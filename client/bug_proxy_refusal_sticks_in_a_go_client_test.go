package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// fussyProxy turns down a body that is too long, or has a word in it.
type fussyProxy struct{ http.RoundTripper }

const fussyLimit = 2000

func (p fussyProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(r.Body)
	answer := httptest.NewRecorder()
	switch {
	case len(body) > fussyLimit:
		answer.WriteHeader(http.StatusRequestEntityTooLarge)
	case bytes.Contains(body, []byte("contraband")):
		answer.WriteHeader(http.StatusForbidden)
	default:
		r = r.Clone(r.Context())
		if len(body) > 0 {
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		return p.RoundTripper.RoundTrip(r)
	}
	return answer.Result(), nil
}

func TestBugProxyRefusalSticksInAGoClient(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[scanV1]("scan"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		sender, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Transport: fussyProxy{c.HTTP.Transport}})
		c.Must(err)
		defer sender.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		send := func(key string, size int, wanted uint64) {
			m := crateScan(key, "")
			m.Body = []byte("{" + strings.Repeat(" ", size-2) + "}")
			c.Must(sender.Go(ctx, m, func(ack client.Ack, err error) {
				if uint64(ack.Position) != wanted {
					t.Errorf("%s of %d bytes: position %d, %v", key, size, ack.Position, err)
				}
			}))
		}
		for i := range 50 {
			send(fmt.Sprint("full/", i), fussyLimit, 1)
			send(fmt.Sprint("full/", i), 2, 2)
			send(fmt.Sprint("small", i), 2, 1)
			if i%10 == 0 {
				send(fmt.Sprint("over", i), fussyLimit+1, 0)
				c.Must(sender.Go(ctx, crateScan(fmt.Sprint("filtered", i), "contraband"), nil)) // alone, its id is not in the body
			}
		}
		<-ctx.Done()
	})
}
