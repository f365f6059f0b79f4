package client_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

// smallNodes each hang up on any connection beyond their room. They say where a watch starts, and then end it.
type smallNodes struct {
	room   int32
	paused string
	old    bool // they cannot look back
	open   map[string]*atomic.Int32
}

func (s smallNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if !r.URL.Query().Has("peek") {
		http.Error(answer, `{"status": 410, "code": "expired"}`, http.StatusGone)
		return answer.Result(), nil
	}
	if s.open[r.Host].Add(1) > s.room {
		s.open[r.Host].Add(-1)
		return nil, io.EOF
	}
	defer s.open[r.Host].Add(-1)
	if r.Host == s.paused {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	time.Sleep(400 * time.Millisecond)
	if r.URL.Query().Has("ago_ms") && !s.old {
		answer.Header().Set(api.HeaderLookedBack, "true")
	}
	fmt.Fprint(answer, "id: 0\n\n")
	return answer.Result(), nil
}

func TestBugCrowdOfWatchesFailsOnASoundCluster(t *testing.T) {
	for _, nodes := range []smallNodes{{room: 1200}, {room: 2000, paused: "a"}, {room: 2000, paused: "a", old: true}} {
		synctest.Test(t, func(t *testing.T) {
			nodes.open = map[string]*atomic.Int32{"a": {}, "b": {}, "c": {}}
			c, err := client.New(client.Config{URLs: []string{"http://a", "http://b", "http://c"}, Transport: nodes})
			must.Do(t, err)
			defer c.Close()
			var crowd sync.WaitGroup
			var failed atomic.Int32
			for i := range 2000 {
				crowd.Go(func() {
					for _, err := range c.Watch(t.Context(), "shipment", strconv.Itoa(i), 0) {
						if !api.HasCode(err, api.CodeExpired) {
							failed.Add(1)
						}
					}
				})
				time.Sleep(time.Microsecond)
			}
			if crowd.Wait(); (failed.Load() > 0) != nodes.old { // some ask late, and must not start late
				t.Errorf("with %q paused, %d watches failed", nodes.paused, failed.Load())
			}
		})
	}
}
