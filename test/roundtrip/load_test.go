package roundtrip_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The second release adds a field to the state and to the mail, with no migration.
type (
	meter struct{ Ticks, Echoes int }
	tick  struct{ Tell actor.Key[meter] }
	echo  struct{}

	meter2 struct{ Ticks, Echoes, Tips, TipsHeard int }
	tick2  struct{ Tell actor.Key[meter2] }
	echo2  struct{ Tip int }
)

func (m tick) Answer(t *actor.Turn[meter]) (tip int, err error) {
	t.State.Ticks++
	actor.Send(t, m.Tell, echo{})
	return 0, nil
}

func (echo) Apply(t *actor.Turn[meter]) error {
	t.State.Echoes++
	return nil
}

func (m tick2) Answer(t *actor.Turn[meter2]) (tip int, err error) {
	t.State.Ticks++
	t.State.Tips++
	actor.Send(t, m.Tell, echo2{Tip: 1})
	return 1, nil
}

func (m echo2) Apply(t *actor.Turn[meter2]) error {
	t.State.Echoes++
	t.State.TipsHeard += m.Tip
	return nil
}

// Halfway through the upgrade the one new node goes away, and leaves its actors to old code.
func TestAddedFieldSurvivesAnUpgradeUnderLoad(t *testing.T) {
	const meters = 24
	first := actor.Define("meter", actor.OnQuestion[tick]("tick"), actor.On[echo]("echo"))
	second := []actor.Definition{actor.Define("meter", actor.OnQuestion[tick2]("tick"), actor.On[echo2]("echo"))}
	memcluster.Run(t, second, func(t *testing.T, c *memcluster.Cluster) {
		old, err := actor.Registry(first)
		c.Must(err)
		upgraded := c.Add().Config.Types
		c.Add()
		c.Add()
		for _, n := range c.Nodes {
			n.Config.Types = old
		}
		c.Found(3, `"shards": 6`)

		key := func(i int) actor.Key[meter2] { return actor.Key[meter2](fmt.Sprint(i % meters)) }
		var ticks, tips [meters]int
		var load sync.WaitGroup
		end := time.Now().Add(2 * time.Minute)
		for i := range meters {
			load.Go(func() {
				for ; time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
					tip, err := client.Ask(t.Context(), c.Client, "", key(i), tick2{key(i + 1)})
					if err != nil {
						t.Error(err)
						return
					}
					ticks[i], tips[i] = ticks[i]+1, tips[i]+tip
				}
			})
		}
		restart := func(n *memcluster.Node, after time.Duration) {
			c.Must(n.Stop())
			time.Sleep(after)
			n.Config.Types = upgraded
			n.Start()
			time.Sleep(20 * time.Second)
		}
		restart(c.Nodes[2], 0)
		restart(c.Nodes[2], 20*time.Second)
		restart(c.Nodes[1], 0)
		restart(c.Nodes[0], 0)
		load.Wait()
		time.Sleep(time.Minute)

		for i := range meters {
			before := (i + meters - 1) % meters
			want := meter2{ticks[i], ticks[before], tips[i], tips[before]}
			if got, err := client.Read(t.Context(), c.Client, key(i)); got != want || want.Tips == 0 {
				t.Errorf("meter %d has %+v, %v; want %+v", i, got, err, want)
			}
		}
	})
}
