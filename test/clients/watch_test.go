package clients_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// testWatchStart begins a watch without a position at a node that is silent. The actor takes a turn
// while the client waits for that one. The watch must have that turn, or else fail.
// A client that asks the same node again has the host look back, and must have it.
func testWatchStart(t *testing.T, node string, tell teller, asksAgain bool) {
	alone := "watch unavailable\n"
	if asksAgain {
		alone = "watch 1\n"
	}
	for name, c := range map[string]struct {
		addresses int
		want      string
	}{
		"another node answers": {2, "watch 1\n"},
		"there is no other":    {1, alone},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, key := newProxy(t, node, false), keyOf(t)
			var asked atomic.Bool
			givenUp := make(chan struct{})
			handle := func(w http.ResponseWriter, r *http.Request) {
				if !asked.Swap(true) {
					<-r.Context().Done()
					close(givenUp)
					return
				}
				if r.URL.Query().Has("from") || r.Header.Get(api.HeaderLastEvent) != "" {
					tellInGo(t, node, key, "pay=1")
				} else {
					select {
					case <-givenUp: // it asks one after another
						tellInGo(t, node, key, "pay=1")
						time.AfterFunc(time.Second, func() { tellInGo(t, node, key, "pay=1") })
					case <-time.After(100 * time.Millisecond):
					}
				}
				p.pass(w, r)
			}
			urls := serve(t, handle)
			for range c.addresses - 1 {
				urls += "," + serve(t, handle)
			}
			if got := tell(t, urls, key, "watch"); got != c.want {
				t.Errorf("it was told %q, want %q", got, c.want)
			}
		})
	}
}

// The question leaves at once, and reaches the node only after a turn that the watch must have.
func testWatchWhoseQuestionIsLateOnItsWay(t *testing.T, node string, tell teller) {
	t.Parallel()
	p, key := newProxy(t, node, false), keyOf(t)
	tellInGo(t, node, key, "pay=1")
	time.Sleep(2 * time.Second) // so that a busy machine leaves no doubt about that one
	var first sync.Once
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("peek") {
			first.Do(func() {
				time.Sleep(time.Second)
				tellInGo(t, node, key, "pay=1")
			})
		} else if strings.HasSuffix(r.URL.Path, "/watch") {
			tellInGo(t, node, key, "pay=1") // for a watch that has started late
		}
		p.pass(w, r)
	})
	if got := tell(t, url, key, "watch"); got != "watch 2\n" {
		t.Errorf("it was told %q", got)
	}
}
