package monitoring_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// An open list must come to show what the command shows.
func TestOpenListsFollowTheCluster(t *testing.T) {
	chromium, program := need(t, "chromium", "google-chrome"), clustertest.Build(t, "cmd/keelhaul")
	follows := func(b browser, c *cluster.Cluster, text string, command ...string) {
		eventually(b.T, func() error {
			out, _ := exec.Command(program, append(command, "--url", c.Nodes[0].URL)...).Output()
			return says(string(out), text)
		})
		eventually(b.T, func() error {
			if page := b.eval("document.body.innerText"); !strings.Contains(page, text) {
				return fmt.Errorf("the command shows %q, and the open page does not:\n%s", text, page)
			}
			return nil
		})
	}
	t.Run("Parked", func(t *testing.T) {
		t.Parallel()
		c := clustertest.Start(t, cluster.Config{Program: os.Args[0], Shards: 3})
		b := browse(t, chromium, c.Nodes[0].URL)
		b.eval("location.hash = '#/parked'")
		b.sees("main", "No message is parked")
		send(t, c, api.Send{Type: "note", Key: "a", Message: "write", ID: "write"}, write{Text: "torn", To: "fragile"})
		follows(b, c, "note/fragile", "parked")
	})
	t.Run("Calls", func(t *testing.T) {
		t.Parallel()
		var status atomic.Int32
		status.Store(http.StatusServiceUnavailable)
		bank := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(int(status.Load())) })
		c := clustertest.Start(t, cluster.Config{Shards: 3, Payments: bank})
		send(t, c, api.Send{Type: "shipment", Key: "1", Message: "customs_fee", ID: "fee"}, map[string]any{"account": "acme", "cents": 300})
		eventually(t, func() error {
			out, _ := exec.Command(program, "get", "account/acme", "--json", "--url", c.Nodes[0].URL).Output()
			return says(string(out), `"charged_cents": 300`)
		})
		send(t, c, api.Send{Type: "account", Key: "acme", Message: "settle", ID: "settle"}, struct{}{})
		b := browse(t, chromium, c.Nodes[0].URL)
		b.sees(".finding", "Failing: 1 call")
		b.eval("location.hash = '#/calls'")
		b.sees(".parked", "503 Service Unavailable")
		status.Store(http.StatusBadGateway)
		follows(b, c, "502 Bad Gateway", "calls", "list", "--json")
	})
}
