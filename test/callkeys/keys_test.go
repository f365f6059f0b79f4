// Package callkeys_test checks that a call without a name has the key that commit 3d76f26 gave it. If it had
// another, a message that is sent again after an upgrade and a restore would pay twice.
//
// Each folder of testdata has a backup which that commit made, and the keys that it gave afterwards. They
// cannot be made again by this code: testdata/record.sh runs the test in a checkout of that commit.
package callkeys_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// pathsAfter are those of the messages that are sent after the backup. It has the work of others in the middle: see record.sh.
var pathsAfter = []string{"", "2", "f", "n", "c", "cc", "m", "mf", "mm", "2m", "2m2", "2mt", "M", "MM", "s", "2s", "t", "tf", "T", "Tm", "tmt", "r", "rm", "a", "2a", "q", "2q", "qm", "mar"}

// provider notes the keys that it is given.
type provider struct {
	mu   sync.Mutex
	down bool // for the path "down"
	seen map[string]bool
}

func (p *provider) note(label, key string) (struct{}, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.down && label == "down" {
		return struct{}{}, errors.New("down")
	}
	p.seen[fmt.Sprintf("%q %s\n", label, key)] = true
	return struct{}{}, nil
}

func (p *provider) keys() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return strings.Join(slices.Sorted(maps.Keys(p.seen)), "")
}

// addNodes gives the cluster three nodes, and returns their provider.
func addNodes(c *memcluster.Cluster) *provider {
	p := &provider{seen: map[string]bool{}}
	services, err := actor.Services(
		bank.Provide(func(_ context.Context, key string, r request) (struct{}, error) { return p.note(r.Label, key) }, actor.Limits{}),
		meter.Provide(func(_ context.Context, key string, _ int) (struct{}, error) { return p.note("n", key) }, actor.Limits{}),
	)
	c.Must(err)
	for range 3 {
		c.Add().Config.Services = services
	}
	return p
}

func play(t *testing.T, c *memcluster.Cluster, paths []string) {
	for _, path := range paths {
		c.Must(client.Send(t.Context(), c.Client, "id", actor.Key[clerk]("at "+path), route{path, strings.TrimPrefix(path, "down")}))
	}
}

func TestUnnamedCallsKeepTheirKeys(t *testing.T) {
	for _, lineage := range []string{"by-scope", "by-cause"} { // founded at cluster version 10, and at 6
		t.Run(lineage, func(t *testing.T) {
			want, err := os.ReadFile("testdata/" + lineage + "/keys.txt")
			if err != nil {
				t.Fatal(err)
			}
			memcluster.Run(t, clerks, func(t *testing.T, c *memcluster.Cluster) {
				p := addNodes(c)
				store, err := backup.OpenStore("testdata/" + lineage + "/backup")
				c.Must(err)
				c.Restore(store)
				play(t, c, pathsAfter)
				time.Sleep(3 * time.Minute)
				got := p.keys()
				for line := range strings.Lines(string(want)) {
					if !strings.Contains(got, line) {
						t.Errorf("no call had the key of the path %s", line)
					}
				}
				for line := range strings.Lines(got) {
					if !strings.Contains(string(want), line) {
						t.Errorf("a new key for the path %s", line)
					}
				}
			})
		})
	}
}
