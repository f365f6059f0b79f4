// Package test runs keelhaul-connect against a real broker, database and cluster, all on loopback. See "make connect-test".
package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

var (
	scratch string // outlasts all tests
	// Tests that do not kill the broker share one, and all share a database server.
	sharedBroker   = sync.OnceValue(func() *broker { return startBroker(scratch) })
	sharedPostgres = sync.OnceValue(startPostgres)
)

func TestMain(m *testing.M) {
	flag.Parse()
	scratch = must.Get(os.MkdirTemp("", "keelhaul-connect-"))
	defer os.RemoveAll(scratch)
	defer started.Range(func(p, _ any) bool { p.(*process).end(p.(*process).last); return true })
	fatalOn(os.Chmod(scratch, 0o755)) // for the database's user
	makeCertificate()
	complete(exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", scratch+"/", "../cmd/keelhaul-connect", "./app"))
	complete(exec.Command("go", "build", "-C", "../..", "-buildvcs=false", "-pgo=off", "-ldflags=-w", "-o", scratch+"/", "./cmd/keelhaul"))
	m.Run()
}

func inScratch(name string) string { return filepath.Join(scratch, name) }

func fatalOn(err error) { must.Get(0, err) }

func complete(c *exec.Cmd) {
	if output, err := c.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s: %v\n%s", c, err, output))
	}
}

// loopback is this run's own address, so that its ports are free whatever else runs.
var (
	loopback = net.IPv4(127, byte(1+rand.IntN(254)), byte(rand.IntN(256)), byte(1+rand.IntN(254)))
	ports    atomic.Int32
)

func newAddress() string { return fmt.Sprintf("%s:%d", loopback, 9100+ports.Add(1)) }

// process is a server or a connector.
type process struct {
	*exec.Cmd
	last syscall.Signal // which ends it with the tests
	wait func() error
}

var started sync.Map

// start appends the output to a log.
func start(c *exec.Cmd, log string, last syscall.Signal) *process {
	out := must.Get(os.OpenFile(log, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
	defer out.Close()
	if c.SysProcAttr == nil {
		c.SysProcAttr = new(syscall.SysProcAttr)
	}
	c.Stdout, c.Stderr, c.SysProcAttr.Pdeathsig = out, out, last
	fatalOn(c.Start())
	p := &process{c, last, sync.OnceValue(c.Wait)}
	started.Store(p, nil)
	return p
}

func (p *process) end(signal syscall.Signal) error {
	_ = p.Process.Signal(signal) // it may have ended
	return p.wait()
}

// poll tries until there is no error, for two minutes.
func poll(try func() error) error {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil || time.Since(began) > 2*time.Minute {
			return err
		}
	}
}

// eventually waits for a value, which it compares as printed.
func eventually(t testing.TB, want any, get func() any) {
	t.Helper()
	must.Do(t, poll(func() error {
		if got := get(); fmt.Sprint(got) != fmt.Sprint(want) {
			return fmt.Errorf("got  %.2000s\nwant %.2000s", fmt.Sprint(got), fmt.Sprint(want))
		}
		return nil
	}))
}
