package memcluster_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// missAdmission recovers the first of three nodes, which was down while the others admitted a fourth. Those three stay down.
func missAdmission(t *testing.T, c *memcluster.Cluster) (survivor, missed *memcluster.Node) {
	c.Found(3, `"shards": 1`)
	survivor = c.Nodes[0]
	twinsPay(t, c, survivor, 1, "before")
	time.Sleep(time.Second)
	survivor.Kill()
	missed = c.Add()
	missed.Config.Join = append(missed.Config.Join, c.Nodes[1].Config.Listen)
	missed.Start()
	time.Sleep(15 * time.Second)
	for _, n := range c.Nodes[1:] {
		n.Kill()
	}
	survivor.Start()
	time.Sleep(10 * time.Second)
	oldDisksCall(c, survivor, "/v1/cluster/vouch", "{}")
	time.Sleep(5 * time.Second)
	recoverSide(t, c, survivor)
	twinsPay(t, c, survivor, 1, "after")
	return survivor, missed
}

func TestNodeWhoseAdmissionTheSurvivorMissedKeepsItsDisk(t *testing.T) {
	for name, first := range map[string]int{"alone": 3, "after those that were given up": 1} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				_, missed := missAdmission(t, c)
				for _, n := range c.Nodes[first:] {
					n.Start()
					time.Sleep(4 * time.Second)
				}
				time.Sleep(16 * time.Second)
				wantGivenUp(t, c, missed)
				missed.Kill()
				missed.FS = vfs.NewCrashableMem()
				missed.Start()
				time.Sleep(20 * time.Second)
				if paid, ok := twinsPaid(c, missed, 1); !ok || paid != 2 {
					t.Errorf("it reads %d of 2 cents (answered: %v)", paid, ok)
				}
			})
		})
	}
}

// They boot together, and meet the survivor. After a power cut they boot before it.
func TestBugGivenUpNodesServeAfterMeetingTheRecovery(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		missAdmission(t, c)
		for range 2 {
			for _, n := range c.Nodes[1:] {
				n.Start()
			}
			time.Sleep(10 * time.Second)
			if paid, ok := twinsPaid(c, c.Nodes[1], 1); ok && paid != 2 {
				t.Errorf("a node that was given up reads %d of 2 cents", paid)
			}
			for _, n := range c.Nodes {
				n.Kill()
			}
		}
	})
}
