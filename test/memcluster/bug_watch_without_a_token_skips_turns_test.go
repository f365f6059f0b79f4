package memcluster_test

import (
	"bufio"
	"context"
	"fmt"
	"iter"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A reader has seen three turns, and a recovery keeps one. It then watches from its position alone, as an EventSource does.
func TestBugWatchWithoutATokenSkipsTurns(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		survivor, other := c.Nodes[0], c.Nodes[1]
		for i := range 3 {
			if time.Sleep(time.Second); i == 1 {
				survivor.Kill()
			}
			twinsPay(t, c, other, 1, fmt.Sprint("old", i))
		}
		other.PowerOff()
		c.Nodes[2].PowerOff()
		survivor.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(c, survivor, "/v1/cluster/vouch", "{}")
		time.Sleep(30 * time.Second)
		recoversTo(t, c, survivor, 1, 0)
		for i := range 4 {
			twinsPay(t, c, survivor, 1, fmt.Sprint("new", i))
		}

		watcher, err := client.New(client.Config{URLs: []string{survivor.URL}, Dial: c.Net.Host("10.0.1.2").Dial})
		c.Must(err)
		defer watcher.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for turn, err := range watcher.Watch(ctx, "shipment", "1", 4) {
			if !api.HasCode(err, api.CodeExpired) {
				c.Must(err)
				t.Errorf("the watch skipped two new turns, and went on with %q", turn.ID)
			}
			break
		}

		// Positions that are known to be of the new history go on.
		twinsPay(t, c, survivor, 1, "new4")
		goesOn := func(with string, turns iter.Seq2[client.Turn, error]) (first client.Turn) {
			time.AfterFunc(time.Second, func() { twinsPay(t, c, survivor, 1, with) })
			for first, err = range turns {
				break
			}
			if time.Sleep(time.Second); first.ID != with {
				t.Errorf("the watch went on with %q and %v, want %q", first.ID, err, with)
			}
			return first
		}
		state, err := watcher.Read(ctx, "shipment", "1")
		c.Must(err)
		turn := goesOn("after a read", watcher.WatchAfterRead(ctx, "shipment", "1", state))
		goesOn("after a turn", watcher.WatchAfter(ctx, "shipment", "1", uint64(turn.Position), uint64(turn.Token)))
		goesOn("from now", watcher.Watch(ctx, "shipment", "1", 0))

		browser := &http.Transport{DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return c.Net.Host("10.0.1.3").Dial(ctx, addr)
		}}
		defer browser.CloseIdleConnections()
		count := fmt.Sprint(state.Recoveries)
		for _, source := range []struct{ query, id, want string }{
			{"", "3", `"expired"`}, {"from=4&recoveries=0", "", `"expired"`},
			{"from=4&recoveries=0", "3-" + count, "id: 3-" + count}, {"from=4&recoveries=" + count, "", "id: 3-" + count}, {"from=1", "0", "id: 0-" + count},
		} {
			request, _ := http.NewRequestWithContext(ctx, "GET", survivor.URL+"/v1/actors/shipment/1/watch?"+source.query, nil)
			request.Header = http.Header{"Accept": {"text/event-stream"}, api.HeaderLastEvent: {source.id}}
			response, err := browser.RoundTrip(request)
			c.Must(err)
			if line, _ := bufio.NewReader(response.Body).ReadString('\n'); !strings.Contains(line, source.want) {
				t.Errorf("the EventSource %+v got %s", source, line)
			}
			response.Body.Close()
		}
	})
}
