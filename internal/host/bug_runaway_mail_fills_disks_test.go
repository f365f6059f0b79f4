//go:build openbugs

package host_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One message starts a handler whose mail multiplies. Something must stop that before it has filled the disk.
func TestBugRunawayMailFillsDisks(t *testing.T) {
	const copies, pad, tooMuch = 4, 16 << 10, 256 << 20
	memcluster.Run(t, []actor.Definition{actor.Define("weed", actor.On[spread]("spread"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 4`)
		c.Must(client.Send(t.Context(), c.Client, "seed", "first", spread{Copies: copies, Pad: strings.Repeat("x", pad)}))
		for range 300 {
			time.Sleep(time.Second)
			if waiting := gauge(c.Nodes[0], "keelhaul_host_turns_total") * (copies - 1) * pad; waiting > tooMuch {
				t.Fatalf("one message has left %.0f MiB of mail on the disk, and nothing slows it", waiting/(1<<20))
			}
		}
	})
}
