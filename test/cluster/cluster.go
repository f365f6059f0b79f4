// Package cluster runs a cluster of real `parcelwise serve` processes on one
// machine, and does to them what the world does: signals, lost and damaged
// disks, and dropped packets. It uses only the documented flags and routes.
//
// Any number of clusters can run side by side. Each has loopback addresses of
// its own or, if isolated, a network namespace for every node. On Linux the
// processes, namespaces and mounts all end with the process that made them,
// even if that is killed.
//
// Tests start with package clustertest. A Cluster's methods are for one
// goroutine at a time, except Dial and the requests.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// startWithin is generous, because a busy machine must not fail a test.
const startWithin = 90 * time.Second

// Config describes a cluster.
type Config struct {
	Program string // the path of parcelwise
	Worker  string // if set, the command of Parcelwise in Python, and Program is keelhaul-node
	Dir     string // gets a log and a data folder for each node
	// Nodes is 3 by default. Shards and Replicas default as init has them.
	Nodes, Shards, Replicas int
	// Isolate gives each node a network namespace, which Cut and Lose need, and
	// the first node a disk that FillDisk can fill. See [CanIsolate].
	Isolate bool
	// OwnDisks gives each node an empty file system, so that how full the machine's
	// is does not show. That takes root on Linux; without it the nodes use Dir.
	OwnDisks bool
	// Secure gives the nodes keys, in place of --insecure.
	Secure bool
	// SyncDelay is added to each of the nodes' syncs. See [CanDelaySyncs].
	SyncDelay time.Duration
	// OpenFiles, unless zero, is each node's "ulimit -n".
	OpenFiles int
	// Args are added to each node's command line.
	Args []string
	// Payments, if set, is served as the nodes' payment provider.
	Payments http.Handler
	// Env is added to each node's environment.
	Env []string
	// Zone, unless nil, gives the zone of each node, counted from 0.
	Zone func(index int) string
	// Cores, unless nil, gives the cores that each node is kept to, as taskset lists them.
	Cores func(index int) string
}

// Cluster is a running cluster.
type Cluster struct {
	Nodes []*Node
	// Keys is the folder that all nodes follow, and Credentials are the admin's.
	// Both are zero unless the cluster is secure.
	Keys        keys.Folder
	Credentials api.Credentials

	config   Config
	client   *http.Client
	payments *http.Server
	ports    net.Listener // reserves the addresses, unless isolated
	hub      *namespace   // routes between the nodes, if isolated
}

// Start starts the nodes, founds the cluster and waits until it is whole.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	c := &Cluster{config: config}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("starting a cluster in %s: %w", config.Dir, err), c.Close())
	}
	return c, nil
}

func (c *Cluster) makeKeys() error {
	dir, err := os.MkdirTemp("", "keelhaul-keys-") // not in Dir, whose logs get passed around
	if err != nil {
		return err
	}
	c.Keys = keys.Folder(dir)
	if err := c.Keys.Create(); err != nil {
		return err
	}
	c.Credentials, err = c.Keys.Admin()
	return err
}

func (c *Cluster) start(ctx context.Context) error {
	if c.config.SyncDelay > 0 {
		if err := CanDelaySyncs(); err != nil {
			return err
		}
	}
	if c.config.Secure {
		if err := c.makeKeys(); err != nil {
			return err
		}
	}
	c.client = c.Credentials.Client(&http.Transport{
		DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return c.Dial(ctx, addr) },
		DisableKeepAlives: true,
	})
	if !c.config.Isolate {
		if err := c.reservePorts(); err != nil {
			return err
		}
	} else if err := c.buildHub(); err != nil {
		return err
	}
	if c.config.Payments != nil {
		if err := c.servePayments(); err != nil {
			return err
		}
	}
	count := cmp.Or(c.config.Nodes, 3)
	for range count {
		if _, err := c.place(); err != nil {
			return err
		}
	}
	for _, n := range c.Nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	founding := api.Init{Nodes: count, Shards: c.config.Shards, Replicas: c.config.Replicas}
	err := poll(ctx, func() error {
		err := c.Nodes[0].Post(ctx, "/v1/cluster/init", founding, nil)
		if failure, ok := errors.AsType[*api.Error](err); ok && failure.Code == api.CodeAlreadyInitialized {
			return nil // by an earlier try, whose answer was lost
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.AwaitWhole(ctx)
}

// Add starts one more node, which joins the cluster by itself.
func (c *Cluster) Add() (*Node, error) {
	n, err := c.place()
	if err != nil {
		return nil, err
	}
	return n, n.Start()
}

// place gives the next node its name, addresses and folder.
func (c *Cluster) place() (*Node, error) {
	number := len(c.Nodes) + 1
	n := &Node{Name: "n" + strconv.Itoa(number), Program: c.config.Program, cluster: c}
	if c.config.Zone != nil {
		n.zone = c.config.Zone(number - 1)
	}
	if c.config.Cores != nil {
		n.Cores = c.config.Cores(number - 1)
	}
	n.disk = filepath.Join(c.config.Dir, n.Name)
	n.Log = n.disk + ".log"
	c.Nodes = append(c.Nodes, n)
	if c.config.OwnDisks {
		_ = n.ownDisk()
	}

	address := net.TCPAddr{Port: 7000}
	if c.hub == nil {
		address = *c.ports.Addr().(*net.TCPAddr)
		address.Port += number * portsPerNode
	} else {
		if err := c.isolate(n, number); err != nil {
			return nil, err
		}
		address.IP = n.ip
	}
	n.Listen = address.String()
	address.Port += portsPerNode - 1
	n.HTTP = address.String()
	n.URL = "http://" + n.HTTP
	if c.config.Secure {
		n.URL = "https://" + n.HTTP
	}
	return n, os.MkdirAll(n.disk, 0o755)
}

// A node may use four ports for the cluster, and has one for HTTP. All lie below
// the ephemeral range, so that no client takes one while its node is down.
const portsPerNode, portsPerBlock, firstPort, portBlocks = 5, 500, 12000, 40

// reservePorts claims a block of ports by listening on its first. It prefers a
// loopback address of the cluster's own; some systems have only 127.0.0.1.
func (c *Cluster) reservePorts() (err error) {
	// A large cluster runs on into the next blocks, which are free on its own address.
	blocks := portBlocks - c.config.Nodes*portsPerNode/portsPerBlock
	own := net.IPv4(127, byte(1+rand.IntN(254)), byte(rand.IntN(256)), byte(1+rand.IntN(254)))
	for _, ip := range []net.IP{own, net.IPv4(127, 0, 0, 1)} {
		for _, block := range rand.Perm(blocks) {
			address := net.TCPAddr{IP: ip, Port: firstPort + block*portsPerBlock}
			if c.ports, err = net.Listen("tcp", address.String()); err == nil {
				return nil
			}
		}
	}
	return fmt.Errorf("no block of loopback ports is free: %w", err)
}

// Node returns the node of that name, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, n := range c.Nodes {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Dial connects to a node from where clients are. No cut or loss affects it.
// An isolated cluster can be reached in no other way.
func (c *Cluster) Dial(ctx context.Context, addr string) (conn net.Conn, err error) {
	err = c.hub.do(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", addr)
		return err
	})
	return conn, err
}

// Close kills the nodes and deletes their data. Their logs stay.
func (c *Cluster) Close() error {
	var errs []error
	for _, n := range c.Nodes {
		n.Kill()
		n.namespace.close()
		errs = append(errs, n.Reboot(), n.discardDisk())
	}
	if c.payments != nil {
		errs = append(errs, c.payments.Close())
	}
	c.hub.close()
	errs = append(errs, os.RemoveAll(string(c.Keys)))
	if c.ports != nil {
		errs = append(errs, c.ports.Close())
	}
	return errors.Join(errs...)
}
