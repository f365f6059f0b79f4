// Package memcluster gives a test whole nodes under virtual time, on a network
// and disks in memory. It is for stories with a known plot; package sim draws its own.
package memcluster

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memmap"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// Data is each node's data folder.
const Data = "/data"

// Cluster is some nodes, and the clients of the first.
type Cluster struct {
	Net    *memnet.Net
	Nodes  []*Node
	Client *client.Client
	HTTP   *http.Client
	// Mortal gives the nodes that start from now on a sandbox, and lets [fatal.Die] kill them.
	Mortal bool

	t     *testing.T
	types []actor.Definition
}

// Node is one node, across its restarts. Change Config before Start.
type Node struct {
	IP, URL string
	Config  node.Config
	FS      vfs.FS
	Mapped  memmap.Machine
	// Tune, unless nil, may change the node's world at each start.
	Tune func(*env.Env)

	cluster *Cluster
	stop    context.CancelFunc
	exited  chan struct{}
	died    *atomic.Bool // the latest process, by fatal.Die
	err     *error       // of the latest process, once it has exited
}

// Run plays a story in a bubble. The cluster has no nodes yet.
func Run(t *testing.T, types []actor.Definition, story func(*testing.T, *Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{Net: memnet.New(1), t: t, types: types}
		dial := c.Net.Host("10.0.1.1").Dial
		c.HTTP = &http.Client{Transport: &http.Transport{
			DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) },
			DisableKeepAlives: true,
		}}
		c.connect()
		defer func() {
			c.Client.Close()
			for _, n := range c.Nodes {
				_ = n.Stop() // a story that cares has asked
			}
			time.Sleep(time.Minute) // libraries leave goroutines that end only by a timer
		}()
		story(t, c)
	})
}

// connect makes the cluster's Client, which serves a story through its forced recoveries.
func (c *Cluster) connect() {
	var err error
	c.Client, err = client.New(client.Config{URLs: []string{"http://10.0.0.1:80"}, Types: c.types, Dial: c.Net.Host("10.0.1.1").Dial, History: client.AnyHistory})
	c.Must(err)
}

// Add returns another node, which is not started.
func (c *Cluster) Add() *Node {
	types, err := actor.Registry(c.types...)
	c.Must(err)
	ip := fmt.Sprint("10.0.0.", len(c.Nodes)+1)
	n := &Node{IP: ip, URL: "http://" + ip + ":80", FS: vfs.NewCrashableMem(), cluster: c, Config: node.Config{
		Types: types, Name: fmt.Sprint("n", len(c.Nodes)+1), Data: Data, Page: "/run/page", Memory: node.MinMemory,
		Listen: ip + ":7000", HTTP: ip + ":80", Join: []string{"10.0.0.1:7000", "10.0.0.2:7000"},
	}}
	c.Nodes = append(c.Nodes, n)
	return n
}

// Found starts every node, adding some if there are too few, and founds the
// cluster. settings are more fields for the request, as in `"shards": 2`.
func (c *Cluster) Found(nodes int, settings ...string) {
	c.t.Helper()
	for len(c.Nodes) < nodes {
		c.Add()
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	time.Sleep(time.Second)
	body := "{" + strings.Join(append(settings, fmt.Sprint(`"nodes": `, nodes)), ",") + "}"
	response, err := c.HTTP.Post(c.Nodes[0].URL+"/v1/cluster/init", "application/json", strings.NewReader(body))
	c.Must(err)
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		c.t.Fatalf("init: %s", answer)
	}
	time.Sleep(5 * time.Second)
}

// Supervise passes that much time, and starts each node again within a second of its
// death by [fatal.Die]. It returns how many there were.
func (c *Cluster) Supervise(d time.Duration) (deaths int) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		time.Sleep(time.Second)
		for _, n := range c.Nodes {
			if n.stop != nil && n.died.Load() {
				deaths++
				n.Kill()
				n.Start()
			}
		}
	}
	return deaths
}

// Must ends the test at an error.
func (c *Cluster) Must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Start runs the node on its disk.
func (n *Node) Start() {
	config := n.Config
	config.Env = env.System(slog.New(slog.NewTextHandler(n.cluster.t.Output(), nil)).With("on", config.Name))
	config.Env.Net, config.Env.FS, config.Env.Map = n.cluster.Net.Host(n.IP), n.FS, n.Mapped.Process()
	config.Env.Boot = n.Mapped.Boot()
	config.Env.Waited = nil // the real machine's, which means nothing in virtual time
	if n.Tune != nil {
		n.Tune(&config.Env)
	}
	ctx, stop := context.WithCancel(context.Background())
	exited, err := make(chan struct{}), new(error)
	n.stop, n.exited, n.err = stop, exited, err
	died := new(atomic.Bool)
	if n.died = died; n.cluster.Mortal {
		fatal.Arm(&config, func() {
			if ctx.Err() == nil && !died.Swap(true) {
				n.Mapped.Kill()
				n.cluster.Net.Crash(n.IP)
			}
		})
	}
	go func() {
		defer close(exited)
		*err = node.Run(ctx, config)
	}()
}

// Died reports whether the node has ended by [fatal.Die] since it last started.
func (n *Node) Died() bool { return n.died.Load() }

// Kill is SIGKILL: the node keeps all that it wrote, synced or not, and its mapped files.
// The process winds down out of sight, on a disk and memory that the next does not share.
func (n *Node) Kill() {
	synctest.Wait()
	n.FS = n.CopyDisk()
	n.Mapped.Kill()
	n.cluster.Net.Crash(n.IP)
	n.abandon()
}

// PowerOff is a power loss: the node keeps what it synced, and no mapped file.
func (n *Node) PowerOff() {
	synctest.Wait()
	n.FS = n.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}) // after Wait no link is under way: see package memdisk
	n.Mapped.PowerOff()
	n.cluster.Net.PowerOff(n.IP)
	n.abandon()
}

func (n *Node) abandon() {
	if n.stop != nil {
		n.stop()
		n.stop = nil
	}
}

// CopyDisk returns a snapshot of the node's disk, which a story may later make its FS.
func (n *Node) CopyDisk() vfs.FS {
	n.cluster.t.Helper()
	synctest.Wait()
	snapshot := vfs.NewCrashableMem()
	_, err := vfs.Clone(n.FS, snapshot, "/", "/", vfs.CloneSync)
	n.cluster.Must(err)
	return snapshot
}

// Stop is SIGTERM. It returns the error that the node ended with, now or before.
func (n *Node) Stop() error {
	if n.stop == nil {
		return nil
	}
	n.stop()
	<-n.exited
	return *n.err
}

// Get returns the status and the body of a path.
func (n *Node) Get(path string) (status int, body string) {
	c := n.cluster
	c.t.Helper()
	response, err := c.HTTP.Get(n.URL + path)
	c.Must(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	c.Must(err)
	return response.StatusCode, string(answer)
}
