package memcluster_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

type (
	plaque  struct{ Text string }
	engrave struct{ Text string }
)

func (e engrave) Apply(t *actor.Turn[plaque]) error {
	t.State.Text = strings.ToUpper(e.Text)
	return nil
}

func readLog(n *memcluster.Node) (log []byte) {
	files, store := n.CopyDisk(), memcluster.Data+"/store-v2/"
	for _, name := range must.Get(files.List(store)) {
		if strings.HasPrefix(name, "wal-") {
			log = append(log, must.Get(io.ReadAll(must.Get(files.Open(store+name))))...)
		}
	}
	return log
}

// Until version 14 a node may go back to a program that reads no quotes, and refuses a folder that names their format.
func TestRowsQuoteTheirEntryFromVersion14On(t *testing.T) {
	for version, wantCopies := range map[uint32]int{13: 2, 14: 1} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{actor.Define("plaque", actor.On[engrave]("engrave"))}, func(t *testing.T, c *memcluster.Cluster) {
				for range 3 {
					c.Add().Config.ClusterVersion = version
				}
				c.Found(3)
				time.Sleep(5 * time.Second)
				c.Must(client.Send(t.Context(), c.Client, "the message's id", "the actor's key", engrave{"words in stone"}))
				c.Must(client.Send(t.Context(), c.Client, "a later one", "another", engrave{}))
				time.Sleep(5 * time.Second)
				c.Must(client.Send(t.Context(), c.Client, "the last", "another", engrave{})) // which syncs the rows of the first
				for _, n := range c.Nodes {
					log := readLog(n)
					for text, inEntry := range map[string]int{"words in stone": 1, "WORDS IN STONE": 1, "the message's id": 2} {
						if copies := bytes.Count(log, []byte(text)); copies != wantCopies*inEntry {
							t.Errorf("the log of %s has %q %d times", n.Config.Name, text, copies)
						}
					}
					if copies := bytes.Count(log, []byte("the actor's key")); (copies == 1) != (wantCopies == 1) {
						t.Errorf("the log of %s has the key %d times", n.Config.Name, copies)
					}
					if _, err := n.FS.Stat(memcluster.Data + "/store-v7"); (err == nil) != (wantCopies == 1) {
						t.Errorf("of the format's name, %s says: %v", n.Config.Name, err)
					}
					n.PowerOff()
				}
				for _, n := range c.Nodes {
					n.Start()
				}
				time.Sleep(time.Minute)
				if _, body := c.Nodes[0].Get("/v1/actors/plaque/the%20actor's%20key"); !strings.Contains(body, "WORDS IN STONE") {
					t.Errorf("after a power cut, the actor is %s", body)
				}
			})
		})
	}
}
