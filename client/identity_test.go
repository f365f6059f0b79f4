package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestClientOfAReplacedClusterIsToldSo(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		_, err := c.Client.Send(t.Context(), payment("box", "old", client.InOrder))
		c.Must(err)

		old := c.Nodes[0]
		old.Kill()
		time.Sleep(time.Minute)
		successor := c.Add()
		successor.IP, successor.URL, successor.Config.HTTP = old.IP, old.URL, old.Config.HTTP
		successor.Config.Listen, successor.Config.Join = old.Config.Listen, []string{old.Config.Listen}
		successor.Start()
		time.Sleep(time.Second)
		response, err := c.HTTP.Post(successor.URL+"/v1/cluster/init", "application/json", strings.NewReader(`{"nodes": 1}`))
		c.Must(err)
		response.Body.Close()
		time.Sleep(5 * time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for i := range 500 {
			c.Must(c.Client.Go(ctx, payment(fmt.Sprint("box-", i), "new", client.InOrder), func(_ client.Ack, err error) {
				if !certain(client.CodeWrongCluster)(err) {
					t.Errorf("a send ended with %v", err)
				}
			}))
		}
		c.Must(c.Client.Flush(t.Context()))
		if _, err := c.Client.Read(ctx, "shipment", "box"); !api.HasCode(err, client.CodeWrongCluster) {
			t.Errorf("a read ended with %v", err)
		}
		for _, err := range c.Client.Watch(ctx, "shipment", "box", 1) {
			if !api.HasCode(err, client.CodeWrongCluster) {
				t.Errorf("a watch ended with %v", err)
			}
		}
		if status, state := successor.Get("/v1/actors/shipment/box-0"); status != http.StatusOK || !strings.Contains(state, `"position":0`) {
			t.Errorf("a caller that names no cluster got %d %s", status, state)
		}
	})
}

// The first requests leave before the client knows which cluster to name.
func TestAcknowledgementOfAnotherClusterIsNotReported(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		answered := false
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			if answered || r.Method != http.MethodPost {
				return false
			}
			answered = true
			rw.Header().Set(api.HeaderCluster, "another")
			fmt.Fprint(rw, `{"results": [{"status": 200, "position": 7}]}`)
			return true
		}})
		w.chain("box", "a")[0].want(nil)
		w.wantTurns("box", "a")
	})
}

func TestAnswerOfAProxyLeavesDoubt(t *testing.T) {
	for _, proxy := range []struct {
		status int
		body   string
	}{
		{504, `{"status": 504, "code": "upstream_timeout"}`},
		{502, `{"status": 502, "code": "refused"}`},
		{500, `{"status": 400, "code": "invalid"}`},
		{200, `{"queued": true}`},
		{200, `{"results": [{"status": 502, "code": "refused"}]}`},
	} {
		inWorld(t, client.Config{}, func(w *world) {
			w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, _ *http.Request) bool {
				rw.WriteHeader(proxy.status)
				fmt.Fprint(rw, proxy.body)
				return true
			}})
			ctx, cancel := context.WithTimeout(w.Context(), time.Second)
			defer cancel()
			if err := w.send(ctx, "box", "a", client.InOrder).wait().err; !errors.Is(err, client.ErrUnknown) {
				w.Errorf("after %v the send ended with %v", proxy, err)
			}
		})
	}
}

func TestSendsNameTheirHistoryAsEarlierReleasesReadIt(t *testing.T) {
	var named atomic.Value
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			http.NotFound(w, r)
			return
		}
		named.Store(r.Header.Get(api.HeaderHistory))
		w.Header().Set(api.HeaderSeenHistory, "1")
		fmt.Fprint(w, `{"results": [{"status": 200, "position": 1, "token": 1, "duplicate": false}]}`)
	}))
	defer node.Close()
	c, err := client.New(client.Config{URLs: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for _, want := range []string{"", "1"} {
		if _, err := c.Send(ctx, payment("box", "p"+want, client.InOrder)); err != nil || named.Load() != want {
			t.Fatalf("a send named the history %q, want %q, and ended with %v", named.Load(), want, err)
		}
	}
}

// If a node's address passes to another cluster's node while the client has nothing to send
// there, as pods' and cloud machines' addresses do, every send that the client reports as
// acknowledged must still be in its own cluster.

func TestBugReusedAddressTakesSends(t *testing.T) {
	const actors = 60
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 16`) // the client is given the first node only
		payAll := func(id string) (acked []string) {
			answers := make(chan string, actors)
			for i := range actors {
				m := payment(fmt.Sprint("box-", i), id, client.InOrder)
				c.Must(c.Client.Go(t.Context(), m, func(_ client.Ack, err error) {
					if err == nil {
						answers <- m.Key
					}
				}))
			}
			c.Must(c.Client.Flush(t.Context()))
			for len(answers) > 0 {
				acked = append(acked, <-answers)
			}
			time.Sleep(time.Second)
			return acked
		}
		for round := range 3 {
			payAll(fmt.Sprint("warm-", round))
		}

		// While the client is quiet, the fourth node dies, and another cluster gets its address.
		c.Nodes[3].Kill()
		time.Sleep(time.Minute)
		other := c.Add()
		other.IP, other.URL = c.Nodes[3].IP, c.Nodes[3].URL
		other.Config.Name, other.Config.HTTP, other.Config.Listen = "staging", other.IP+":80", other.IP+":9000"
		other.Config.Join = []string{other.Config.Listen}
		other.Start()
		time.Sleep(time.Second)
		response, err := c.HTTP.Post(other.URL+"/v1/cluster/init", "application/json", strings.NewReader(`{"nodes": 1}`))
		c.Must(err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatalf("the rig is broken: %s", response.Status)
		}
		time.Sleep(5 * time.Second)

		acked, lost := payAll("the payment"), 0
		for _, key := range acked {
			if _, history := c.Nodes[0].Get("/v1/actors/shipment/" + key + "/history"); !strings.Contains(history, "the payment") {
				lost++
			}
		}
		if lost > 0 {
			t.Errorf("%d of %d acknowledged payments are not in the client's cluster", lost, len(acked))
		}
	})
}
