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

// One part of a program has read three turns, and a recovery keeps one. Another part reads when there are three again.
func TestBugLaterReadVouchesForALostPosition(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		survivor, other := c.Nodes[0], c.Nodes[1]
		for i := range 3 {
			if time.Sleep(time.Second); i == 1 {
				survivor.Kill()
			}
			twinsPay(t, c, other, 1, fmt.Sprint("old", i))
		}
		reader, err := client.New(client.Config{URLs: []string{other.URL, survivor.URL}, Dial: c.Net.Host("10.0.1.2").Dial})
		c.Must(err)
		defer reader.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		before, err := reader.Read(ctx, "shipment", "1")
		c.Must(err)

		other.PowerOff()
		c.Nodes[2].PowerOff()
		survivor.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(c, survivor, "/v1/cluster/vouch", "{}")
		time.Sleep(30 * time.Second)
		recoversTo(t, c, survivor, 1, 0)
		twinsPay(t, c, survivor, 1, "new1")
		twinsPay(t, c, survivor, 1, "new2")
		later, err := reader.Read(ctx, "shipment", "1")
		c.Must(err)
		twinsPay(t, c, survivor, 1, "new3")

		for _, watch := range []iter.Seq2[client.Turn, error]{
			reader.Watch(ctx, "shipment", "1", uint64(before.Position)+1), reader.WatchAfterRead(ctx, "shipment", "1", before),
		} {
			for turn, err := range watch {
				if !api.HasCode(err, api.CodeExpired) {
					c.Must(err)
					t.Errorf("the watch skipped two new turns, and went on with %q", turn.ID)
				}
				break
			}
		}
		for turn, err := range reader.WatchAfterRead(ctx, "shipment", "1", later) {
			if turn.ID != "new3" {
				t.Errorf("the later reader's watch went on with %q and %v", turn.ID, err)
			}
			break
		}
	})
}

// A watch stands at turn 3, and a recovery keeps some turns. It must then show the next one, or fail.
func TestBugWatchSkipsTurnsAfterARecovery(t *testing.T) {
	for name, story := range map[string]struct {
		from  uint64
		kept  int64
		added int // before the watcher is back
	}{
		"the actor is behind":        {1, 1, 0},
		"the actor has gone past":    {1, 1, 4},
		"the watch has seen none":    {4, 1, 4},
		"the recovery has lost none": {1, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				survivor, other := c.Nodes[0], c.Nodes[1]
				for i := range int64(3) {
					if time.Sleep(time.Second); i == story.kept {
						survivor.Kill()
					}
					twinsPay(t, c, other, 1, fmt.Sprint("old", i))
				}
				watcher, err := client.New(client.Config{URLs: []string{other.URL, survivor.URL}, Dial: c.Net.Host("10.0.1.2").Dial})
				c.Must(err)
				defer watcher.Close()
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				ended := make(chan string, 1)
				go func() {
					for turn, err := range watcher.Watch(ctx, "shipment", "1", story.from) {
						if api.HasCode(err, api.CodeExpired) {
							turn.ID = "expired"
						}
						if err != nil || turn.Position > 3 {
							ended <- turn.ID
							return
						}
					}
				}()
				time.Sleep(10 * time.Second)
				c.Net.Cut([]string{"10.0.1.2"}, []string{survivor.IP})
				other.PowerOff()
				c.Nodes[2].PowerOff()
				if story.kept < 3 {
					survivor.Start()
				}
				time.Sleep(30 * time.Second)
				oldDisksCall(c, survivor, "/v1/cluster/vouch", "{}")
				time.Sleep(30 * time.Second)
				recoversTo(t, c, survivor, story.kept, 0)
				for i := range story.added {
					twinsPay(t, c, survivor, 1, fmt.Sprint("new", i))
				}
				c.Net.Heal()
				want := "expired"
				if story.kept == 3 {
					want = "new0"
				}
				if got := <-ended; got != want {
					t.Errorf("the watch went on with %q, want %q", got, want)
				}
			})
		})
	}
}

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
