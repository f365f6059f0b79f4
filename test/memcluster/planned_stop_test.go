package memcluster_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// These stories are about who converts its folder when, so the folders only bear an earlier
// format's name. Package upgrade has folders that earlier releases really wrote.

type (
	stopCount struct{ N int }
	stopAdd   struct{}
)

func (stopAdd) Apply(t *actor.Turn[stopCount]) error {
	t.State.N++
	return nil
}

const stopActors = 20

// A stop is a cluster whose nodes have all been killed, and whose folders are of an earlier format.
type stop struct {
	*memcluster.Cluster
	t    *testing.T
	sums map[*memcluster.Node]string
}

func afterAStop(t *testing.T, nodes int, story func(*testing.T, *stop)) {
	types := []actor.Definition{actor.Define("count", actor.On[stopAdd]("add"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(nodes, `"shards": 4`)
		for i := range stopActors {
			c.Must(client.Send(t.Context(), c.Client, "1", actor.Key[stopCount](fmt.Sprint(i)), stopAdd{}))
		}
		time.Sleep(time.Second)
		s := &stop{c, t, map[*memcluster.Node]string{}}
		for _, n := range c.Nodes {
			n.Kill()
			names, err := n.FS.List(memcluster.Data)
			c.Must(err)
			for _, name := range names {
				if strings.HasPrefix(name, "store-v") && name != "store-v2" {
					c.Must(n.FS.Rename(memcluster.Data+"/"+name, memcluster.Data+"/store-v3"))
				}
			}
			s.sums[n] = s.sum(n.FS, memcluster.Data)
		}
		story(t, s)
	})
}

// sum covers the names and the contents of all files.
func (s *stop) sum(files vfs.FS, path string) string {
	info, err := files.Stat(path)
	s.Must(err)
	sum := sha256.New()
	if info.IsDir() {
		names, err := files.List(path)
		s.Must(err)
		slices.Sort(names)
		for _, name := range names {
			fmt.Fprint(sum, name, s.sum(files, path+"/"+name))
		}
	} else {
		f, err := files.Open(path)
		s.Must(err)
		defer f.Close()
		_, err = io.Copy(sum, f)
		s.Must(err)
	}
	return string(sum.Sum(nil))
}

func (s *stop) start(nodes ...*memcluster.Node) {
	for _, n := range nodes {
		n.Start()
	}
	time.Sleep(15 * time.Second)
}

func (s *stop) wantWaiting(n *memcluster.Node, words string) {
	s.t.Helper()
	for _, path := range []string{"/readyz", "/v1/cluster", "/v1/actors/count/0"} {
		if status, why := n.Get(path); status != http.StatusServiceUnavailable || !strings.Contains(why, words) {
			s.t.Errorf("%s of %s: %d %s", path, n.Config.Name, status, why)
		}
	}
	wantProbe(s.t, n, "/healthz", http.StatusOK)
	if s.sum(n.FS, memcluster.Data) != s.sums[n] {
		s.t.Errorf("%s has changed its folder", n.Config.Name)
	}
}

func (s *stop) wantServing(n *memcluster.Node) {
	s.t.Helper()
	wantProbe(s.t, n, "/readyz", http.StatusOK)
	for i := range stopActors {
		if _, body := n.Get(fmt.Sprint("/v1/actors/count/", i)); !strings.Contains(body, `"state":{"N":1}`) {
			s.t.Fatalf("%s has for actor %d: %s", n.Config.Name, i, body)
		}
	}
}

func TestFolderIsConvertedOnlyOnceMostNodesRunTheRelease(t *testing.T) {
	afterAStop(t, 5, func(t *testing.T, s *stop) {
		s.start(s.Nodes[0], s.Nodes[1], s.Add()) // a node with no seat does not count
		s.wantWaiting(s.Nodes[0], "once 3 of the 5 nodes run this release, and it knows of 2")
		s.Must(s.Nodes[1].Stop())
		time.Sleep(10 * time.Second)
		s.start(s.Nodes[2]) // nor does one that ran the release some time ago
		for _, n := range []*memcluster.Node{s.Nodes[0], s.Nodes[2]} {
			s.wantWaiting(n, "it knows of 2")
		}
		s.start(s.Nodes[1], s.Nodes[3], s.Nodes[4])
		s.wantServing(s.Nodes[4])
	})
}

func TestLateNodeNeedsOnlyOneConvertedPeer(t *testing.T) {
	afterAStop(t, 5, func(t *testing.T, s *stop) {
		early, late := s.Nodes[:4], s.Nodes[4]
		s.start(early...)
		time.Sleep(2 * time.Minute) // its replicas are rebuilt elsewhere
		for _, n := range early {
			n.Kill()
		}
		time.Sleep(24 * time.Hour)
		s.start(late)
		s.wantWaiting(late, "it knows of 1")
		s.start(early[2])
		if s.sum(late.FS, memcluster.Data) == s.sums[late] {
			t.Error("it still waits")
		}
		s.start(early[0], early[1], early[3])
		s.wantServing(late)
	})
}

func TestPeerOfAnotherClusterConvertsNobody(t *testing.T) {
	afterAStop(t, 3, func(t *testing.T, s *stop) {
		other := s.Nodes[0]
		other.FS = vfs.NewCrashableMem()
		s.start(other)
		if status, answer := paysTwiceAsk(s.Cluster, other, "POST", "/v1/cluster/init", "", `{"nodes": 1}`); status != http.StatusOK {
			t.Fatalf("init: %s", answer)
		}
		s.start(s.Nodes[1])
		s.wantWaiting(s.Nodes[1], "it knows of 1")
	})
}

func TestCondemnedStoreStillGivesItsRoster(t *testing.T) {
	afterAStop(t, 3, func(t *testing.T, s *stop) {
		n := s.Nodes[0]
		s.Must(n.FS.MkdirAll(memcluster.Data+"/set-aside", 0o700))
		s.Must(n.FS.Rename(memcluster.Data+"/store-v2", memcluster.Data+"/set-aside/1"))
		s.sums[n] = s.sum(n.FS, memcluster.Data)
		s.start(n)
		s.wantWaiting(n, "once 2 of the 3 nodes")
		s.start(s.Nodes[1], s.Nodes[2])
		time.Sleep(time.Minute)
		s.wantServing(n)
	})
}

func TestNodeWithNoRosterWaitsForAConvertedPeer(t *testing.T) {
	afterAStop(t, 3, func(t *testing.T, s *stop) {
		n := s.Nodes[0]
		s.Must(n.FS.RemoveAll(memcluster.Data + "/store-v2"))
		s.sums[n] = s.sum(n.FS, memcluster.Data)
		s.start(n, s.Nodes[1])
		s.wantWaiting(n, "no roster can be read")
		s.start(s.Nodes[2])
		time.Sleep(time.Minute)
		s.wantServing(n)
	})
}

func TestWrongNameConvertsNothing(t *testing.T) {
	afterAStop(t, 1, func(t *testing.T, s *stop) {
		n := s.Nodes[0]
		n.Config.Name = "other"
		s.start(n)
		if err := n.Stop(); err == nil || !strings.Contains(err.Error(), "use --name n1") || s.sum(n.FS, memcluster.Data) != s.sums[n] {
			t.Errorf("it ended with %v, or has changed its folder", err)
		}
	})
}

// Both survivors wait. The one that is asked must not take the other for lost.
func TestRecoveryNeedsNoMajorityOfTheNewRelease(t *testing.T) {
	t.Run("near", func(t *testing.T) { recoverTwoSurvivors(t, 0) })
	// Near ones may meet before the first request, whether the node waits for that or not.
	t.Run("far apart", func(t *testing.T) { recoverTwoSurvivors(t, 50*time.Millisecond) })
}

func recoverTwoSurvivors(t *testing.T, delay time.Duration) {
	afterAStop(t, 4, func(t *testing.T, s *stop) {
		asked, other := s.Nodes[0], s.Nodes[1]
		if delay > 0 {
			both := []string{asked.IP, other.IP}
			s.Net.Degrade(both, both, memnet.Conditions{Delay: delay})
		}
		s.start(asked, other)
		s.wantWaiting(asked, "`keelhaul recover`")
		post := func(n *memcluster.Node, path, body string) (int, string) {
			status, answer := paysTwiceAsk(s.Cluster, n, "POST", "/v1/cluster/"+path, "", body)
			return status, string(answer)
		}
		for tries := 0; ; tries++ {
			if status, answer := post(asked, "recover", "{}"); status != http.StatusServiceUnavailable {
				break
			} else if time.Sleep(10 * time.Millisecond); tries == 1000 {
				t.Fatalf("recover: %s", answer)
			}
		}
		var view api.Cluster
		_, answer := asked.Get("/v1/cluster")
		s.Must(json.Unmarshal([]byte(answer), &view))
		if !slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.Name == other.Config.Name && n.State == "alive" }) {
			t.Errorf("it takes recoveries before it has met the other survivor: %s", answer)
		}

		time.Sleep(10 * time.Second)
		post(asked, "vouch", "{}") // as after any restart of a minority
		post(other, "vouch", "{}")
		time.Sleep(10 * time.Second)
		var plan api.Recovery
		_, answer = post(asked, "recover", "{}")
		if s.Must(json.Unmarshal([]byte(answer), &plan)); len(plan.Retire) != 2 {
			t.Fatalf("the plan is %s", answer)
		}
		post(asked, "recover", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
		time.Sleep(30 * time.Second)
		s.wantServing(other)
	})
}
