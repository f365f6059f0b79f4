package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestMessageKeepsItsPlaceThroughACodeThatIsWaitedOut(t *testing.T) {
	codes := []client.Code{client.CodeUnauthenticated, client.CodeForbidden, client.CodeUnknownMessage}
	for _, code := range codes {
		inWorld(t, client.Config{WaitOut: codes}, func(w *world) {
			w.warm()
			w.Play(failing("b", 5, scripted(code)))
			for _, s := range w.chain("box", "a", "b", "c") {
				s.want(nil)
			}
			w.wantTurns("box", "a", "b", "c")
		})
	}
}

func TestClientThatNamesItsClusterSendsToNoOther(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		stranger, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Transport: c.HTTP.Transport, Cluster: "another"})
		c.Must(err)
		defer stranger.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := stranger.Send(ctx, payment("box", "first", client.InOrder)); !certain(client.CodeWrongCluster)(err) {
			t.Errorf("the send ended with %v", err)
		}
	})
}
