package monitoring_test

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestHistoryTellsHowADebitEnded(t *testing.T) {
	chromium := need(t, "chromium", "google-chrome")
	for tag, status := range map[string]int{
		"": http.StatusOK, "declined": http.StatusPaymentRequired, "unanswered": http.StatusServiceUnavailable,
	} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			bank := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
			c := clustertest.Start(t, cluster.Config{Shards: 3, Payments: bank})
			fee := map[string]any{"account": "acme", "cents": 700}
			send(t, c, api.Send{Type: "shipment", Key: "1", Message: "customs_fee", ID: "fee"}, fee)
			b := browse(t, chromium, c.Nodes[0].URL)
			b.counts(`.tile[data-condition="alive"]`, 3)
			b.enter("#find input", "account/acme")
			b.sees(".actor", `"charged_cents": 700`)
			send(t, c, api.Send{Type: "account", Key: "acme", Message: "settle", ID: "settle"}, struct{}{})
			if tag == "unanswered" {
				b.eval("location.hash = '#/calls'")
				b.counts(".skip", 1)
				b.eval("window.confirm = () => true")
				b.click(".skip")
				b.counts(".outcome .ok", 1)
				b.enter("#find input", "account/acme")
			}
			b.sees(".history", "debited")
			if got := b.eval("[...document.querySelectorAll('.history .tag')].map(e => e.innerText)"); got != tag {
				t.Errorf("the history has the tags %q, want %q", got, tag)
			}
		})
	}
}

func TestSearchFindsTheEmptyValue(t *testing.T) {
	chromium := need(t, "chromium", "google-chrome")
	c := clustertest.Start(t, cluster.Config{Program: clustertest.Build(t, "test/testbed"), Shards: 3})
	send(t, c, api.Send{Type: "shipment", Key: "new", Message: "payment", ID: "1"}, map[string]any{"cents": 1})
	for _, key := range []string{"a", "b"} {
		send(t, c, api.Send{Type: "shipment", Key: key, Message: "carrier_event", ID: "1"}, map[string]any{"code": "held"})
	}
	b := browse(t, chromium, c.Nodes[0].URL)
	b.eval("location.hash = '#/actors/shipment'")
	b.sees("main", "3 actors in all", "text, version 1")
	b.enter(`[aria-label="status is"]`, "held")
	b.sees("main", "2 actors in all")
	b.enter(`[aria-label="status is"]`, "")
	b.sees("main", "shipment/new", "1 actor in all")
	b.click(`button[name="all"]`)
	b.sees("main", "3 actors in all")
}

func TestAPageOfAPausedNodeSaysThatItIsStale(t *testing.T) {
	chromium, program := need(t, "chromium", "google-chrome"), clustertest.Build(t, "cmd/keelhaul")
	c := clustertest.Start(t, cluster.Config{Shards: 3})
	const secret = "held-at-harbour-lane"
	send(t, c, api.Send{Type: "shipment", Key: "1", Message: "carrier_event", ID: "1"}, map[string]any{"code": secret})
	b := browse(t, chromium, c.Nodes[2].URL)
	b.counts(`.tile[data-condition="alive"]`, 3)
	b.enter("#find input", "shipment/1")
	b.sees(".history", secret)

	// No request times out from here on, so the page must notice the silence by itself.
	b.eval("AbortSignal.timeout = () => (window.unlimited = (window.unlimited ?? 0) + 1, undefined)")
	eventually(t, func() error { return says(b.eval("window.unlimited > 12"), "true") })
	c.Nodes[2].Pause()
	defer c.Nodes[2].Resume()
	erase := exec.Command(program, "erase", "shipment/1", "--id", "erase", "--yes", "--timeout", "1m", "--url", c.Nodes[0].URL)
	must.Do(t, erase.Run())
	b.sees("#verdict", "No contact")
	b.sees("#stale", "stale")
	if page := b.eval("document.body.innerText"); strings.Contains(page, secret) {
		t.Errorf("the page still shows what was erased:\n%s", page)
	}
	const page = "/#/actor/shipment%2F1"
	links := b.eval("[...document.querySelectorAll('#stale a')].map(a => a.href)")
	if want := c.Nodes[0].URL + page + "," + c.Nodes[1].URL + page; links != want {
		t.Errorf("it links to %s, want %s", links, want)
	}

	c.Nodes[2].Resume()
	b.counts("body.stale", 0)
	b.sees(".history", "$erase")
}
