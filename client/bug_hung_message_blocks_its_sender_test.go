package client_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// slowEntry hangs for as long as entriesHang says.
type slowEntry struct{ Text string }

var entriesHang atomic.Bool

func (e slowEntry) Apply(t *actor.Turn[diary]) error {
	if entriesHang.Load() {
		time.Sleep(10 * time.Second)
	}
	t.State.Entries += e.Text
	return nil
}

// keepsFirst keeps the first batch that has a slowEntry unanswered, with its headers.
type keepsFirst struct {
	http.RoundTripper
	kept atomic.Pointer[http.Request]
}

func (k *keepsFirst) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/v1/batch" || k.kept.Load() != nil || !entriesHang.Load() {
		return k.RoundTripper.RoundTrip(r)
	}
	body, _ := io.ReadAll(r.Body)
	kept, _ := http.NewRequest(r.Method, r.URL.String(), strings.NewReader(string(body)))
	kept.Header = r.Header.Clone()
	k.kept.Store(kept)
	<-r.Context().Done()
	return nil, net.ErrClosed
}

// A message whose handler hangs is in doubt, and then fails. The actor's later messages must go on, and a copy that
// a paused node has kept must not land after them, even on another host. The id must stay free for when the handler is mended.
func TestBugHungMessageBlocksItsSender(t *testing.T) {
	diaries := []actor.Definition{actor.Define("diary", actor.On[entry]("write"), actor.On[slowEntry]("ponder"))}
	memcluster.Run(t, diaries, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		paused := &keepsFirst{RoundTripper: c.HTTP.Transport}
		sender, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL, c.Nodes[1].URL}, Transport: paused})
		c.Must(err)
		defer sender.Close()
		for key, earlier := range []int{0, 200} { // the second has more ids than an actor's head keeps track of
			path := fmt.Sprint("/v1/actors/diary/", key)
			send := func(name, id, text string) error {
				_, err := sender.Send(t.Context(), client.Message{Type: "diary", Key: fmt.Sprint(key), Name: name, ID: id, Body: []byte(`{"Text":"` + text + `"}`)})
				return err
			}
			want := func(entries string) {
				t.Helper()
				if _, state := c.Nodes[0].Get(path); !strings.Contains(state, `"`+entries+`"`) {
					t.Fatalf("the diary is %s, want %q", state, entries)
				}
			}
			for i := range earlier {
				c.Must(send("write", fmt.Sprint(i), ""))
			}
			paused.kept.Store(nil)
			entriesHang.Store(true)
			first := send("ponder", "a", "A")
			entriesHang.Store(false)
			if err := send("write", "b", "B"); err != nil || !certain(api.CodeHandlerFailed)(first) {
				t.Fatalf("the first message ended with the error %v, and the second with %v", first, err)
			}
			time.Sleep(time.Minute)

			kept := paused.kept.Load()
			for range 2 {
				kept.Body, _ = kept.GetBody()
				woken, err := c.HTTP.Do(kept)
				c.Must(err)
				woken.Body.Close()
				want("B")
				for _, n := range slices.Backward(c.Nodes) {
					n.Kill()
					n.Start()
					time.Sleep(15 * time.Second)
				}
			}
			c.Must(send("ponder", "a", "A"))
			want("BA")
		}
	})
}
