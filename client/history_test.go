package client_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestHistoryShortensAPageThatKeepsFailing(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		ids := numbered(20)
		w.chain("box", ids...)[len(ids)-1].want(nil)
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			limit, _ := strconv.Atoi(r.FormValue("limit"))
			if r.FormValue("from") == "" || limit > 0 && limit <= 3 {
				return false
			}
			http.Error(rw, `{"status": 503, "code": "unavailable"}`, http.StatusServiceUnavailable)
			return true
		}})
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		var got []string
		for turn, err := range w.c.History(ctx, "shipment", "box", 1) {
			if err != nil {
				w.Fatal(err)
			}
			got = append(got, turn.ID)
		}
		if !slices.Equal(got, ids) {
			w.Errorf("the history was %q", got)
		}
	})
}

// A long history must be returned although all of one response cannot be gathered within an
// attempt's time. Here each of the host's pages takes a round trip of 60 ms between the nodes.

func TestBugHistoryNeverEnds(t *testing.T) {
	const turns = 200
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		body := fmt.Appendf(nil, `{"code": "scanned", "note": %q}`, strings.Repeat("n", 100<<10))
		for i := range turns {
			_, err := c.Client.Send(t.Context(), client.Message{Type: "shipment", Key: "box", Name: "carrier_event", ID: fmt.Sprint(i), Body: body})
			c.Must(err)
		}
		nodes := []string{c.Nodes[0].IP, c.Nodes[1].IP, c.Nodes[2].IP}
		c.Net.Degrade(nodes, nodes, memnet.Conditions{Delay: 30 * time.Millisecond})
		time.Sleep(10 * time.Second)
		if _, err := c.Client.Read(t.Context(), "shipment", "box"); err != nil {
			t.Fatalf("the rig is broken: %v", err)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		got := 0
		for _, err := range c.Client.History(ctx, "shipment", "box", 1) {
			if err != nil {
				t.Fatalf("on a healthy cluster, History gave %d of %d turns in a minute: %v", got, turns, err)
			}
			got++
		}
	})
}
