package client_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/standin"
)

// balancer is all that a client can reach of a cluster, and is 200 ms away.
type balancer struct {
	hosts  int
	named  bool // the routes give its address for the first host
	closes bool // each connection, after one answer
	before func(node int, s *api.Send) *api.Error
}

// stream sends 200 messages a second through it, beginning with no connection, and returns the longest wait.
func (b balancer) stream(w *world, d time.Duration) (longest time.Duration) {
	routes := api.Routes{URLs: map[string]string{}}
	for i := range b.hosts {
		name := fmt.Sprint("n", i)
		routes.URLs[name] = fmt.Sprint("https://10.9.0.1:", 1000+i)
		routes.Shards = append(routes.Shards, api.Route{
			Placement: api.Placement{Shard: ident.Shard(i + 1), Host: name},
			Start:     ident.Slice(i * ident.Slices / b.hosts), End: ident.Slice((i + 1) * ident.Slices / b.hosts),
		})
	}
	if b.named {
		routes.URLs["n0"] = frontURL(0)
	}
	table, _ := json.Marshal(routes)
	w.Play(standin.Script{Before: b.before, Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
		if b.closes {
			rw.Header().Set("Connection", "close")
		}
		if r.URL.Path != "/v1/cluster/routes" {
			return false
		}
		_, _ = rw.Write(table)
		return true
	}})
	time.Sleep(6 * time.Second) // for the routes to grow old
	w.send(w.Context(), "box", "first", client.InOrder).want(nil)
	time.Sleep(40 * time.Second) // for the connections to expire
	w.slowTo(200 * time.Millisecond)

	var all []*sent
	for i := range int(d / (5 * time.Millisecond)) {
		all = append(all, w.send(w.Context(), "box"+strconv.Itoa(i), "a", client.InOrder))
		time.Sleep(5 * time.Millisecond)
	}
	for _, s := range all {
		longest = max(longest, s.want(nil).took)
	}
	return longest
}

func TestBugAllSendersQueueForABalancersHandshakes(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		if longest := (balancer{hosts: 64}).stream(w, 3*time.Second); longest > 3*time.Second {
			w.Errorf("a message took %v, though nothing was wrong", longest)
		}
	})
}

func TestBugEachHandshakeLetsOnlyAFewThrough(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		var first time.Time
		briefOutage := func(_ int, s *api.Send) *api.Error {
			if s.ID == "a" && first.IsZero() {
				first = time.Now()
			}
			if time.Since(first) < 2*time.Second {
				return standin.Hang
			}
			return nil
		}
		if longest := (balancer{hosts: 1, closes: true, before: briefOutage}).stream(w, 15*time.Second); longest > 15*time.Second {
			w.Errorf("a message took %v, for an outage of 2 s", longest)
		}
	})
}

func TestBugAllSendersQueueAtTheOnlyNodeInReach(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		if longest := (balancer{hosts: 64, named: true}).stream(w, 3*time.Second); longest > 3*time.Second {
			w.Errorf("a message took %v, though nothing was wrong", longest)
		}
	})
}

func TestBugAProxyThatClosesStarvesItsClient(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		if longest := (balancer{hosts: 1, named: true, closes: true}).stream(w, 10*time.Second); longest > 4*time.Second {
			w.Errorf("a message took %v, though nothing was wrong", longest)
		}
	})
}

func TestBugATransportThatKeepsNoConnectionsStarves(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		own, err := client.New(client.Config{URLs: []string{frontURL(0)}, Types: types, Rand: env.Seeded(1, 1), Transport: &http.Transport{
			DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return w.Dial(ctx, address) },
			TLSClientConfig:   &tls.Config{InsecureSkipVerify: true},
			DisableKeepAlives: true,
		}})
		if err != nil {
			w.Fatal(err)
		}
		w.c.Close()
		w.c = own
		if longest := (balancer{hosts: 1, named: true}).stream(w, 15*time.Second); longest > 4*time.Second {
			w.Errorf("a message took %v, though nothing was wrong", longest)
		}
	})
}
