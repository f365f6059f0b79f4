package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// meetOldClusterFirst founds a cluster again on two of its three machines. The third runs on, and a newcomer meets it before the others.
func meetOldClusterFirst(c *memcluster.Cluster) (old, newcomer *memcluster.Node) {
	c.Found(3, `"shards": 1`)
	live, old := c.Nodes[:2], c.Nodes[2]
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range live {
		n.FS = vfs.NewCrashableMem()
		n.Start()
	}
	time.Sleep(time.Second)
	oldDisksCall(c, live[0], "/v1/cluster/init", `{"nodes": 2, "shards": 1}`)
	old.Start()
	newcomer = c.Add()
	newcomer.Config.Join = append(newcomer.Config.Join, old.Config.Listen)
	c.Net.Cut([]string{newcomer.IP}, twinsIPs(live))
	newcomer.Start()
	time.Sleep(15 * time.Second)
	c.Net.Heal()
	time.Sleep(30 * time.Second)
	return old, newcomer
}

func TestBugNewcomerHidesASecondCluster(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		old, newcomer := meetOldClusterFirst(c)
		oldDisksSays(t, newcomer, "has met two clusters")
		old.Kill()
		time.Sleep(20 * time.Second)
		twinsPay(t, c, newcomer, 1, "admitted")
	})
}

// untouched fails a test if a node is sent anything that could change it.
type untouched struct {
	http.RoundTripper
	t    *testing.T
	node *memcluster.Node
}

func (u untouched) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == u.node.Config.HTTP && request.Method != http.MethodGet {
		u.t.Errorf("the stranger was sent %s", request.URL.Path)
	}
	return u.RoundTripper.RoundTrip(request)
}

// As [TestRestoreKeepsToItsCluster], but the stranger is too old to heed which cluster a request names.
// It must take no rows, and nor may it be asked for a cut when the restored cluster is backed up.
func TestBugOldStrangerTakesRows(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		for i := range 40 {
			(&books{Cluster: c, t: t}).send(fmt.Sprintf("shipment/%d/payment", i), "paid", `{"cents": 5}`)
		}
		backUp := func(way *backup.Cluster) backup.Store {
			store, err := backup.OpenStore(t.TempDir())
			c.Must(err)
			_, err = backup.Take(t.Context(), way, store, backup.Options{})
			c.Must(err)
			return store
		}
		store := backUp(&backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: c.HTTP})
		c.Must(c.Nodes[0].Stop())

		members, strangers := startApart(c, 3), startApart(c, 1)
		way := func() *backup.Cluster {
			network := reassigned{untouched{nameless{c.HTTP.Transport, strangers}, t, strangers[0]}, members[0], strangers[0]}
			return &backup.Cluster{URLs: []string{members[1].URL}, HTTP: &http.Client{Transport: network}}
		}
		found := func(_ context.Context, request api.Init) error {
			c.Must(foundAt(c, members[1], request))
			request.Nodes, request.Shards = 1, 1
			c.Must(foundAt(c, strangers[0], request))
			time.AfterFunc(10*time.Second, func() { _ = members[0].Stop() }) // until then it is a host
			return nil
		}
		_, err := backup.Restore(t.Context(), store, backup.Target{Cluster: way(), Shape: api.Init{Nodes: 3, Shards: 6}, Found: found}, backup.Options{})
		c.Must(err)
		time.Sleep(30 * time.Second)
		for i := range 40 {
			var state api.State
			status, body := members[1].Get(fmt.Sprint("/v1/actors/shipment/", i))
			if status != http.StatusOK || json.Unmarshal([]byte(body), &state) != nil || state.Position == 0 {
				t.Errorf("shipment %d was not restored: %s", i, body)
			}
		}
		backUp(way())
	})
}

// nameless makes some nodes like those of the first release, which neither send nor heed [api.HeaderCluster].
type nameless struct {
	http.RoundTripper
	nodes []*memcluster.Node
}

func (o nameless) RoundTrip(request *http.Request) (*http.Response, error) {
	if !slices.ContainsFunc(o.nodes, func(n *memcluster.Node) bool { return n.Config.HTTP == request.URL.Host }) {
		return o.RoundTripper.RoundTrip(request)
	}
	request = request.Clone(request.Context())
	request.Header.Del(api.HeaderCluster)
	response, err := o.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Header.Del(api.HeaderCluster)
	}
	return response, err
}

// startApart starts n nodes that know only each other.
func startApart(c *memcluster.Cluster, n int) (nodes []*memcluster.Node) {
	for range n {
		node := c.Add()
		if node.Config.Join = nil; len(nodes) > 0 {
			node.Config.Join = []string{nodes[0].Config.Listen}
		}
		node.Start()
		nodes = append(nodes, node)
	}
	time.Sleep(5 * time.Second)
	return nodes
}

func foundAt(c *memcluster.Cluster, n *memcluster.Node, request api.Init) error {
	body, _ := json.Marshal(request) // a plain struct
	response, err := c.HTTP.Post(n.URL+"/v1/cluster/init", "application/json", strings.NewReader(string(body)))
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return fmt.Errorf("init got %s", response.Status)
	}
	time.Sleep(5 * time.Second)
	return nil
}

func clusterAt(c *memcluster.Cluster, n *memcluster.Node) (view api.Cluster) {
	response, err := c.HTTP.Get(n.URL + "/v1/cluster")
	c.Must(err)
	defer response.Body.Close()
	c.Must(json.NewDecoder(response.Body).Decode(&view))
	return view
}

// As [TestBugBackupCopiesAStranger], but the members, the stranger or both are too old to name their cluster.
func TestBugStrangerAmongOldNodes(t *testing.T) {
	for _, old := range []string{"members", "stranger", "both"} {
		t.Run(old, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				members := c.Nodes
				(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)
				stranger := startApart(c, 1)[0]
				c.Must(foundAt(c, stranger, api.Init{Nodes: 1, Shards: 1}))
				ours := clusterAt(c, members[0]).ID
				network := nameless{c.HTTP.Transport, map[string][]*memcluster.Node{"members": members, "stranger": {stranger}, "both": c.Nodes}[old]}

				backUp := func(network http.RoundTripper, lost int) error {
					store, err := backup.OpenStore(t.TempDir())
					c.Must(err)
					way := &backup.Cluster{URLs: []string{members[(lost+1)%3].URL}, HTTP: &http.Client{Transport: network}}
					m, err := backup.Take(t.Context(), way, store, backup.Options{})
					if err == nil && (m.Cluster != ours || m.Summary().Rows == 0) {
						t.Errorf("with a stranger at n%d's address, the backup of cluster %s is of %s, and has %d rows", lost+1, ours, m.Cluster, m.Summary().Rows)
					}
					return err
				}
				for lost := range members {
					_ = backUp(reassigned{network, members[lost], stranger}, lost)
				}
				c.Must(backUp(network, 0))
				c.Must(members[0].Stop())
				time.Sleep(20 * time.Second)
				c.Must(backUp(reassigned{network, members[0], stranger}, 0))
			})
		})
	}
}

// A member of the new cluster dies, and its address passes to a cluster that waits for the same
// backup, and so would take its rows. They must all reach the cluster that the restore is for.
func TestRestoreKeepsToItsCluster(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		for i := range 40 {
			(&books{Cluster: c, t: t}).send(fmt.Sprintf("shipment/%d/payment", i), "paid", `{"cents": 5}`)
		}
		store, err := backup.OpenStore(t.TempDir())
		c.Must(err)
		_, err = backup.Take(t.Context(), &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: c.HTTP}, store, backup.Options{})
		c.Must(err)
		c.Must(c.Nodes[0].Stop())

		members, stranger := startApart(c, 3), startApart(c, 1)[0]
		way := &backup.Cluster{URLs: []string{members[1].URL}, HTTP: &http.Client{Transport: reassigned{c.HTTP.Transport, members[0], stranger}}}
		found := func(_ context.Context, request api.Init) error {
			c.Must(foundAt(c, members[1], request))
			request.Nodes, request.Shards = 1, 1
			c.Must(foundAt(c, stranger, request))
			time.AfterFunc(10*time.Second, func() { _ = members[0].Stop() }) // until then it is a host
			return nil
		}
		_, err = backup.Restore(t.Context(), store, backup.Target{Cluster: way, Shape: api.Init{Nodes: 3, Shards: 6}, Found: found}, backup.Options{})
		c.Must(err)
		time.Sleep(30 * time.Second)
		if ours, other := clusterAt(c, members[1]), clusterAt(c, stranger); ours.Restoring || !other.Restoring {
			t.Errorf("still closed: the cluster %v, the stranger %v", ours.Restoring, other.Restoring)
		}
		for i := range 40 {
			response, err := c.HTTP.Get(fmt.Sprintf("%s/v1/actors/shipment/%d", members[1].URL, i))
			c.Must(err)
			var state struct{ Position uint64 }
			err = json.NewDecoder(response.Body).Decode(&state)
			if response.Body.Close(); err != nil || state.Position == 0 {
				t.Errorf("shipment %d: %s, position %d, %v", i, response.Status, state.Position, err)
			}
		}
	})
}
