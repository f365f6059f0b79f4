package memcluster_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestVersionRisesOnceEveryMemberSpeaksTheNext(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		const present, next = journal.Version, journal.Version + 1
		c.Found(3)
		restart := func(n *memcluster.Node, speaks uint32) {
			n.Kill()
			n.Config.ClusterVersion = speaks
			n.Start()
			time.Sleep(10 * time.Second)
		}
		want := func(n *memcluster.Node, path, words string) {
			t.Helper()
			if _, body := n.Get(path); !strings.Contains(body, words) {
				t.Errorf("%s of %s lacks %s: %s", path, n.Config.Name, words, body)
			}
		}
		first, last := c.Nodes[0], c.Nodes[2]
		restart(first, next)
		restart(c.Nodes[1], next)
		want(first, "/v1/cluster", fmt.Sprint(`"version":`, present))
		c.Must(last.Stop())
		time.Sleep(10 * time.Second)
		want(first, "/v1/cluster", fmt.Sprint(`"version":`, present)) // it may come back as it was

		restart(last, next)
		want(first, "/v1/cluster", fmt.Sprint(`"version":`, next))

		refusal, newcomer := fmt.Sprint("speaks only up to ", present), c.Add()
		restart(newcomer, present)
		want(newcomer, "/readyz", refusal)
		restart(last, present)
		if err := last.Stop(); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("a member that went back ended with %v", err)
		}
	})
}

type (
	slate struct{}
	chalk struct{}
)

func (chalk) Apply(*actor.Turn[slate]) error { return nil }
