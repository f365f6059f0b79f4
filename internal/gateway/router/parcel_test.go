package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type reader struct{ Issues []int }

// circular goes to 60 readers, of whom every fifth is slow.
type circular struct{ Issue int }

const readers = 60

func (m circular) Apply(t *actor.Turn[reader]) error {
	for i := range readers {
		actor.Send(t, actor.Key[reader](fmt.Sprint(i)), issue{m.Issue, i%5 == 0})
	}
	return nil
}

type issue struct {
	Number int
	Slow   bool
}

func (m issue) Apply(t *actor.Turn[reader]) error {
	if t.State.Issues = append(t.State.Issues, m.Number); m.Slow {
		time.Sleep(1500 * time.Millisecond)
	}
	return nil
}

// withCirculars sends three, each of which needs the receipts of the one before.
func withCirculars(t *testing.T, then func(c *memcluster.Cluster, wantAll func(reader int))) {
	memcluster.Run(t, []actor.Definition{actor.Define("reader", actor.On[circular]("circular"), actor.On[issue]("issue"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 6`)
		time.Sleep(5 * time.Second)
		for i := range 20 { // so that each node knows that the handler can be slow
			go func() {
				_ = client.Send(t.Context(), c.Client, "1", actor.Key[reader](fmt.Sprint("early", i)), issue{Slow: true})
			}()
		}
		time.Sleep(2 * time.Second)
		for i := range 3 {
			c.Must(client.Send(t.Context(), c.Client, fmt.Sprint(i), actor.Key[reader]("editor"), circular{i}))
			time.Sleep(100 * time.Millisecond)
		}
		then(c, func(i int) {
			if got, err := client.Read(t.Context(), c.Client, actor.Key[reader](fmt.Sprint(i))); fmt.Sprint(got.Issues) != "[0 1 2]" {
				t.Errorf("reader %d has %v, %v", i, got.Issues, err)
			}
		})
		time.Sleep(5 * time.Second)
	})
}

func TestSlowReceiverHoldsUpNoOtherOfItsParcel(t *testing.T) {
	withCirculars(t, func(_ *memcluster.Cluster, wantAll func(int)) {
		for i := range readers {
			if i%5 != 0 {
				wantAll(i)
			}
		}
	})
}

func TestParcelThatIsHalfAnsweredArrivesOnceThroughAFailover(t *testing.T) {
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			withCirculars(t, func(c *memcluster.Cluster, wantAll func(int)) {
				c.Nodes[victim].Kill()
				time.Sleep(15 * time.Second)
				for i := range readers {
					wantAll(i)
				}
			})
		})
	}
}
