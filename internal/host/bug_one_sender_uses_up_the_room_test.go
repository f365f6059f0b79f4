//go:build openbugs

package host_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One sender stores large states until it is refused. Another, which has stored nothing, then sends one.
func TestBugOneSenderUsesUpTheRoom(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		n := c.Add()
		limitDisk(n, 96<<20)
		c.Found(1, `"shards": 4`)
		stored := func(sender *http.Client, key any) bool {
			response, err := sender.Do(post(t.Context(), fmt.Sprint(n.URL, "/v1/actors/crate/", key, "/stow"), `{"Goods": "`+noise(256<<10)+`"}`))
			c.Must(err)
			defer response.Body.Close()
			return response.StatusCode == http.StatusOK
		}
		for i := 0; i < 1000 && stored(c.HTTP, i); i++ {
			time.Sleep(time.Second)
		}
		dial := c.Net.Host("10.0.1.2").Dial
		other := &http.Client{Transport: &http.Transport{
			DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) },
			DisableKeepAlives: true,
		}}
		if !stored(other, "other") {
			t.Error("one sender has left no room for another")
		}
	})
}
