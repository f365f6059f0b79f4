package memcluster_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// nameServer has the addresses of some host names.
type nameServer struct{ records sync.Map }

func (s *nameServer) point(name string, nodes ...*memcluster.Node) {
	var ips []netip.Addr
	for _, n := range nodes {
		ips = append(ips, netip.MustParseAddr(n.IP))
	}
	s.records.Store(name, ips)
}

func (s *nameServer) lookUp(_ context.Context, host string) ([]netip.Addr, error) {
	if ips, known := s.records.Load(host); known {
		return ips.([]netip.Addr), nil
	}
	return nil, errors.New("no such host")
}

type resolving struct {
	env.Network
	names *nameServer
}

func (r resolving) Dial(ctx context.Context, addr string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(addr)
	if ips, err := r.names.lookUp(ctx, host); err == nil {
		host = ips[0].String()
	}
	return r.Network.Dial(ctx, net.JoinHostPort(host, port))
}

// add returns another machine for the node of that name.
func (s *nameServer) add(c *memcluster.Cluster, name string) *memcluster.Node {
	n := c.Add()
	n.Config.Name = name
	n.Tune = func(e *env.Env) { e.Net, e.LookUp = resolving{e.Net, s}, s.lookUp }
	return n
}

func foundByNames(c *memcluster.Cluster) (names *nameServer, successor *memcluster.Node) {
	names = new(nameServer)
	for _, name := range []string{"n1", "n2", "n3"} {
		n := names.add(c, name)
		n.Config.Advertise = name + ".cluster:7000"
		names.point(name+".cluster", n)
	}
	c.Found(3)
	successor = names.add(c, "n3")
	successor.Config.Advertise = "n3.cluster:7000"
	return names, successor
}

func TestBugAdvertisedNameIsResolvedOnce(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		names, moved := foundByNames(c)
		c.Must(c.Nodes[2].Stop())
		moved.FS = c.Nodes[2].FS
		moved.Start()
		time.Sleep(2 * time.Second)
		names.point("n3.cluster", moved)
		time.Sleep(20 * time.Second)
		wantProbe(t, moved, "/readyz", http.StatusOK)
	})
}

func TestBugEmptyDiskOustsARunningNodeByHostName(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		names, second := foundByNames(c)
		names.point("n3.cluster", second)
		second.Start()
		time.Sleep(30 * time.Second)
		wantProbe(t, second, "/readyz", http.StatusServiceUnavailable)
		wantProbe(t, c.Nodes[2], "/readyz", http.StatusOK)
		c.Must(c.Nodes[2].Stop())
		time.Sleep(30 * time.Second)
		wantProbe(t, second, "/readyz", http.StatusOK)
	})
}

func TestBugEmptyDiskOustsARunningNodeWhenItsNameFollows(t *testing.T) {
	for delay := 100 * time.Millisecond; delay < 1500*time.Millisecond; delay += 300 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
				names, second := foundByNames(c)
				second.Start()
				time.Sleep(delay)
				names.point("n3.cluster", second)
				time.Sleep(20 * time.Second)
				wantProbe(t, c.Nodes[2], "/readyz", http.StatusOK)
			})
		})
	}
}

func TestClusterHealsWithoutItsNameServer(t *testing.T) {
	for _, cut := range []time.Duration{4 * time.Second, time.Minute} {
		t.Run(cut.String(), func(t *testing.T) {
			memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
				names, _ := foundByNames(c)
				names.records.Clear()
				a, b, third := []string{c.Nodes[0].IP}, []string{c.Nodes[1].IP}, []string{c.Nodes[2].IP}
				c.Net.Cut(a, b)
				c.Net.Cut(append(a, b...), third)
				time.Sleep(cut)
				c.Net.Heal()
				time.Sleep(10 * time.Second)
				for _, n := range c.Nodes[:3] {
					wantProbe(t, n, "/readyz", http.StatusOK)
				}
			})
		})
	}
}

// All pods come back at new addresses, which one name lists a little later.
func TestBugReplacedPodsAreSlowToMeet(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		const size = 9
		names := new(nameServer)
		addPods := func() []*memcluster.Node {
			for i := range size {
				n := names.add(c, fmt.Sprint("pod-", i))
				n.Config.Advertise, n.Config.Join = "["+n.IP+"]:7000", []string{"peers:7000"}
			}
			return c.Nodes[len(c.Nodes)-size:]
		}
		old := addPods()
		names.point("peers", old...)
		c.Found(size, `"shards": 4`)
		for _, n := range old {
			n.PowerOff()
		}
		pods := addPods()
		names.point("peers")
		for i, n := range pods {
			n.FS = old[i].FS
			n.Start()
		}
		time.Sleep(2 * time.Second)
		names.point("peers", pods...)
		time.Sleep(15 * time.Second)
		for _, n := range pods {
			wantProbe(t, n, "/readyz", http.StatusOK)
		}
	})
}
