package archive_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestNoCutUndoesAnErasureUnasked(t *testing.T) {
	place, cli := t.TempDir(), clustertest.Build(t, "cmd/keelhaul")
	start := func() region { return region{clustertest.Start(t, cluster.Config{Nodes: 1, Secure: true}), t, cli} }
	empty := func() region {
		r := start()
		r.Nodes[0].Kill()
		must.Do(t, r.Nodes[0].EmptyDisk())
		must.Do(t, r.Nodes[0].Start())
		return r
	}
	east, standby := start(), empty()
	east.keelhaul("archive start "+place+" --wait 3m", 0, "It has a cut")
	standby.keelhaul("standby "+place+" --nodes 1", 0)
	for _, key := range []string{"ann", "bob"} {
		east.keelhaul(`send shipment/`+key+` carrier_event {"code":"elm-street"} --id 1 --timeout 1m`, 0)
	}
	at := " --timeout 1m --at " + archive.Stamp(east.awaitCut(place).Until)
	east.keelhaul("erase shipment/ann --yes --timeout 1m", 0)
	east.awaitCut(place)
	east.Nodes[0].Kill()

	extract := "archive extract " + place + " " + t.TempDir() + at
	east.keelhaul(extract, 1, "nothing was done", "1 erasure", "shipment/ann")
	east.keelhaul(extract+" --later-erasures undo", 0, "Wrote backup")

	restore := "restore " + place + " --nodes 1"
	for _, c := range []struct {
		region
		command, choice string
	}{{empty(), restore, "repeat"}, {empty(), restore, "undo"}, {standby, "promote --primary-is-down", "repeat"}} {
		c.keelhaul(c.command+at, 1, "nothing was done", "1 erasure", "shipment/ann")
		c.keelhaul(fmt.Sprint(c.command, at, " --later-erasures ", c.choice), 0)
		for key, want := range map[string]bool{"ann": c.choice == "undo", "bob": true} {
			if history := c.keelhaul("history shipment/"+key+" --json", 0); strings.Contains(history, "elm-street") != want {
				t.Errorf("after %s with %s, the history of %s is %s", c.command, c.choice, key, history)
			}
		}
	}
}
