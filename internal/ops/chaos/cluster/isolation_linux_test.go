package cluster

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

// A fault that does nothing would let every test pass, so these check the faults themselves.

// wired returns an isolated cluster of nodes that are not started.
func wired(t *testing.T, nodes int) *Cluster {
	if err := CanIsolate(); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("skipped: %v", err)
	}
	c := &Cluster{config: Config{Dir: t.TempDir(), Isolate: true}}
	t.Cleanup(func() { must.Do(t, c.Close()) })
	must.Do(t, c.buildHub())
	for range nodes {
		_, err := c.place()
		must.Do(t, err)
	}
	return c
}

// arriving sends 100 packets and counts those that arrive.
func arriving(t *testing.T, from, to *Node) (count int) {
	var in net.PacketConn
	var out net.Conn
	must.Do(t, to.namespace.do(func() (err error) { in, err = net.ListenPacket("udp", to.Listen); return }))
	defer in.Close()
	must.Do(t, from.namespace.do(func() (err error) { out, err = net.Dial("udp", to.Listen); return }))
	defer out.Close()
	for range 100 {
		_, err := out.Write([]byte{1})
		must.Do(t, err)
	}
	for ; count < 100; count++ {
		must.Do(t, in.SetReadDeadline(time.Now().Add(time.Second)))
		if _, _, err := in.ReadFrom(make([]byte, 1)); err != nil {
			break
		}
	}
	return count
}

func TestPacketsAreDropped(t *testing.T) {
	c := wired(t, 3)
	a, b, other := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	expect := func(from, to *Node, least, most int) {
		t.Helper()
		if got := arriving(t, from, to); got < least || got > most {
			t.Errorf("%d of 100 packets went from %s to %s, want %d to %d", got, from.Name, to.Name, least, most)
		}
	}
	must.Do(t, c.CutOneWay([]*Node{a}, []*Node{b}))
	expect(a, b, 0, 0)
	expect(b, a, 100, 100)
	must.Do(t, c.Cut([]*Node{a}, []*Node{b}))
	expect(b, a, 0, 0)
	expect(a, other, 100, 100)
	must.Do(t, c.Heal())
	expect(a, b, 100, 100)
	must.Do(t, c.Lose([]*Node{a}, []*Node{b}, 50))
	expect(a, b, 10, 90)
}

func TestDiskFills(t *testing.T) {
	n := wired(t, 1).Nodes[0]
	must.Do(t, n.EmptyDisk())
	write := func(name string) error {
		return os.WriteFile(filepath.Join(n.Data(), name), make([]byte, 1<<16), 0o644)
	}
	must.Do(t, write("before"))
	must.Do(t, n.FillDisk())
	if err := write("during"); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write to the full disk gave %v", err)
	}
	must.Do(t, n.FreeDisk())
	must.Do(t, write("after"))
}
