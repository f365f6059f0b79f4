package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/internal/worker/goworker"
)

// Config describes a node. Errors name its fields by their flags.
type Config struct {
	Env      env.Env
	Types    app.Registry
	Services app.Services
	// Trouble, if set, says why their workers cannot be run, if that is so. The node then hosts nothing.
	Trouble func() error
	// GoWorker, if set, starts a child process that runs their Go code: after crashes, or with AlwaysInWorkers at all times.
	GoWorker        goworker.Launch
	AlwaysInWorkers bool
	// Executable, unless zero, is a digest that tells this program from its other releases.
	Executable uint64
	// Cores, unless zero, is how many endless loops in that code it takes to end the node.
	Cores int

	Name      string   // unique in the cluster
	Data      string   // the data folder
	Page      string   // a file for [disk.WithPage], if there is one
	Listen    string   // gossip; the transport is one port higher
	Advertise string   // Listen as peers reach it, if that differs
	HTTP      string   // the API
	URL       string   // the API as clients reach it; derived from HTTP if empty
	Join      []string // other nodes' gossip addresses
	Machine   string   // Name if empty
	Zone      string
	Profiler  string // the address of Go's profiler, if it is wanted
	Version   string // of the program

	// OTLP is the URL of a collector of traces, if they are wanted, and TraceSample
	// the share of sends without a traceparent that begin one.
	OTLP        string
	TraceSample float64

	// Keys is a folder of keys. Without one the node is insecure.
	Keys     string
	APIHosts []string // more names for the API's certificate
	ring     *keys.Ring

	// Memory is the node's budget in bytes; [DefaultMemory] if zero.
	Memory int64
	// Resting, if set, is called while the node starts, and now and then while it has next
	// to nothing to do, and has let go of memory. It is to hand that back to the system.
	Resting func()
	// RepairAfter is how long a node stays dead before its replicas are rebuilt
	// elsewhere, and TurnTimeout how long a handler may run. Zero means the default.
	RepairAfter, TurnTimeout time.Duration
	// StopDelay is how long the node passes requests on after it has handed its shards over.
	StopDelay time.Duration
	// ClusterVersion is the newest that the node says it speaks; [journal.Version] if zero.
	ClusterVersion uint32

	// NoLease and Lie are for simulations: see [membership.Config].
	NoLease bool
	Lie     func(truth []membership.Member) []membership.Member
	// So are LogBytes and CheckEvery, which let a short run truncate its logs and
	// compare its replicas: see replication.Config.
	LogBytes   int
	CheckEvery time.Duration
	// And BusyRate, which has a light load proposed in rounds.
	BusyRate int
	// And Eager, which does the like for the host: see host.Config.
	Eager bool
	// And Workspace, in place of that share of the memory, with which small turns wait for room.
	Workspace int64
	// And Observer, by which it checks Raft's invariants.
	Observer replication.Observer
	// And SegmentBytes, with which it recycles the write-ahead log: see [disk.WithSegments].
	SegmentBytes int64
	// And ParkAfter, with which messages get parked between one fault and the next.
	ParkAfter time.Duration
	// And OpenStore, which stands in for [objects.Open].
	OpenStore func(place string) (objects.Store, error)
}

// maxConnections is the API's share of the file descriptors, or of the memory.
func (c *Config) maxConnections() int {
	return min(c.Env.Files.Clients(), Memory(c.Memory).connections())
}

// maxWatchers leaves half of the API's file descriptors for requests that end.
func (c *Config) maxWatchers() int {
	return min(max(c.Env.Files.Clients()/2, 1), Memory(c.Memory).watchers())
}

// profilerConnections is so few that they need no share of their own.
const profilerConnections = 8

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// complete checks the configuration and fills in its defaults.
func (c *Config) complete() error {
	c.Machine = cmp.Or(c.Machine, c.Name)
	c.Memory = cmp.Or(c.Memory, DefaultMemory)
	c.Advertise = cmp.Or(c.Advertise, c.Listen)
	c.ClusterVersion = cmp.Or(c.ClusterVersion, journal.Version)
	switch {
	case !validName.MatchString(c.Name):
		return fmt.Errorf("--name %q must be 1 to 63 letters, digits, dots, dashes or underscores", c.Name)
	case c.Data == "":
		return errors.New("--data must name a folder")
	case c.Memory < MinMemory:
		return fmt.Errorf("--memory must be at least %d MiB", MinMemory>>20)
	case c.RepairAfter < 0 || c.TurnTimeout < 0 || c.StopDelay < 0:
		return errors.New("--stop-delay, --repair-after and --turn-timeout cannot be negative")
	case !(c.TraceSample >= 0 && c.TraceSample <= 1):
		return errors.New("--trace-sample must be from 0 to 1")
	case c.OTLP != "" && !isURL(c.OTLP):
		return errors.New("--otlp-url must be a URL such as http://localhost:4318")
	}

	// The transport's port is one higher, and must exist too.
	if _, _, err := splitAddr("--listen", c.Listen, 65534); err != nil {
		return err
	}
	peerHost, _, err := splitAddr("--advertise", c.Advertise, 65534)
	if err != nil {
		return err
	}
	if unspecified(peerHost) {
		return fmt.Errorf("other nodes cannot connect to %s; give --listen one IP address, or add --advertise HOST:PORT", c.Advertise)
	}
	for _, peer := range c.Join {
		if _, _, err := splitAddr("--join", peer, 65534); err != nil {
			return err
		}
	}
	host, port, err := splitAddr("--http", c.HTTP, 65535)
	if err != nil {
		return err
	}
	if unspecified(host) { // it listens everywhere, and so also where peers find it
		host = peerHost
	}
	if c.APIHosts, err = canonicalHosts(c.APIHosts); err != nil {
		return err
	}
	scheme := "http://"
	if c.Keys != "" {
		scheme = "https://"
	}
	c.URL = cmp.Or(c.URL, scheme+net.JoinHostPort(host, port))
	if c.Keys != "" && !strings.HasPrefix(c.URL, scheme) {
		return fmt.Errorf("--advertise-url %s must begin with https://, since this node has keys", c.URL)
	}
	return nil
}

func splitAddr(flag, addr string, maxPort int) (host, port string, err error) {
	host, port, err = net.SplitHostPort(addr)
	if n, _ := strconv.Atoi(port); err != nil || n < 1 || n > maxPort {
		return "", "", fmt.Errorf("%s %q must be HOST:PORT, with a port from 1 to %d", flag, addr, maxPort)
	}
	return host, port, nil
}

func isURL(s string) bool {
	u, err := url.Parse(s)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != ""
}

func unspecified(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "" || ip.IsUnspecified()
}

// transportListen is the transport's address. Unlike a peer's, it may lack a host.
func (c *Config) transportListen() string {
	host, port, _ := net.SplitHostPort(c.Listen)
	n, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(n+1))
}
