package monitoring_test

import (
	"errors"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestConsoleShowsACrash(t *testing.T) {
	t.Parallel()
	chromium := need(t, "chromium", "google-chrome")
	c := clustertest.Start(t, cluster.Config{Program: os.Args[0], Nodes: 1})
	n := c.Nodes[0]
	send(t, c, api.Send{Type: "note", Key: "doomed", Message: "doom", ID: "1"}, struct{}{})
	eventually(t, func() error {
		if n.Running() {
			return errors.New("the timer has not killed the node")
		}
		return nil
	})
	must.Do(t, n.Start())
	eventually(t, func() error { return n.Get(t.Context(), "/readyz", nil) })

	b := browse(t, chromium, n.URL)
	b.sees("main", `the handler of note's "doom"`, "exit status 1")
	b.sees("#parked-count", "1")
	b.click(`nav a[href="#/parked"]`)
	b.sees(".parked", "note/doomed", "it crashed its process")
	b.click(".parked summary")
	b.sees(".parked pre.crash", "exit status 1", markup)
}
