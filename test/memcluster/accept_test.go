package memcluster_test

import (
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The API outlives an accept that fails for want of kernel memory, which net/http does not retry.
func TestBugFailedAccept(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var short atomic.Bool
		n := c.Add()
		n.Tune = func(e *env.Env) { e.Net = shortOfBuffers{e.Net, &short} }
		c.Found(1)

		short.Store(true)
		if response, err := c.HTTP.Get(n.URL + "/healthz"); err == nil {
			response.Body.Close()
		}
		time.Sleep(time.Minute)

		response, err := c.HTTP.Get(n.URL + "/healthz")
		if err == nil {
			response.Body.Close()
		} else if n.Stop() == nil { // a node that had exited with an error would have been restarted
			t.Errorf("a minute after one accept failed, the node still runs and has no API: %v", err)
		}
	})
}

// shortOfBuffers fails the API's next accept once now is set.
type shortOfBuffers struct {
	env.Network
	now *atomic.Bool
}

func (s shortOfBuffers) Listen(addr string) (net.Listener, error) {
	l, err := s.Network.Listen(addr)
	if err != nil || !strings.HasSuffix(addr, ":80") {
		return l, err
	}
	return shortListener{l, s.now}, nil
}

type shortListener struct {
	net.Listener
	now *atomic.Bool
}

func (l shortListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil && l.now.Swap(false) {
		c.Close()
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: os.NewSyscallError("accept4", syscall.ENOBUFS)}
	}
	return c, err
}
