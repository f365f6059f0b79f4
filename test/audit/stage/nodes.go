package stage

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// recorderIP is where nodes reach the payment provider.
const recorderIP = "10.9.0.254"

// node is a machine, and the process that runs on it.
type node struct {
	stage    *stage
	name, ip string
	domain   int      // nodes with the same one may be lost together
	flags    []string // of a flag that is given twice, the last counts

	control sync.Mutex // keeps the supervisor from starting what the plan is stopping
	process *exec.Cmd
	exited  chan struct{}
	mayExit *atomic.Bool // this process
	pid     atomic.Int64
	shunned atomic.Bool // by probes, as it would be by a load balancer
	dead    atomic.Bool // of a fatal message
}

func (n *node) url() string  { return "https://" + n.ip + ":7700" }
func (n *node) data() string { return n.stage.path(n.name, "data") }
func (n *node) log() string  { return filepath.Join(n.stage.Out, n.name+".log") }

// wire gives each node a network namespace on one bridge.
func (s *stage) wire() {
	shell(`mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip link set lo up
		ip link add name br0 type bridge; ip addr add %s/24 dev br0; ip link set br0 up`, recorderIP)
	shell("mkdir -p '%[1]s'; mount -t tmpfs none '%[1]s'", s.path("run"))
	for i := range s.plan.nodes + s.plan.spares {
		n := &node{stage: s, name: fmt.Sprint("n", i+1), ip: fmt.Sprint("10.9.0.", i+1), domain: i / cmp.Or(s.plan.together, 1)}
		if s.plan.flags != nil {
			n.flags = s.plan.flags(i)
		}
		shell(`n=%s; ip netns add $n; ip link add name v$n type veth peer name eth0 netns $n; ip link set v$n master br0 up
			ip -n $n addr add %s/24 dev eth0; ip -n $n link set eth0 up; ip -n $n link set lo up
			ip netns exec $n nft 'add table ip audit; add chain ip audit in { type filter hook input priority 0; }'`, n.name, n.ip)
		n.reboot()
		s.machines = append(s.machines, n)
	}
	s.setNodes(s.machines[:s.plan.nodes])
}

// deafen drops what some nodes send to others. Clients still reach them all.
func deafen(to, from []*node) {
	each(to, func(n *node) { n.filter("", from) })
}

// filter drops the packets of some nodes, after an nft command of the caller's and in one step with it.
func (n *node) filter(first string, from []*node) {
	var ips []string
	for _, sender := range from {
		ips = append(ips, sender.ip)
	}
	shell("ip netns exec %s nft '%s add rule ip audit in ip saddr { %s } drop'", n.name, first, strings.Join(ips, ","))
}

func split(a, b []*node) {
	deafen(a, b)
	deafen(b, a)
}

func (n *node) heal() { shell("ip netns exec %s nft flush chain ip audit in", n.name) }

func (s *stage) nodes() []*node         { return *s.roster.Load() }
func (s *stage) setNodes(nodes []*node) { s.roster.Store(&nodes) }
func (s *stage) anyNode() *node         { return pick(s.nodes()) }

func (s *stage) goodNode() *node {
	if good := slices.DeleteFunc(s.others(), func(n *node) bool { return n.shunned.Load() }); len(good) > 0 {
		return pick(good)
	}
	return s.anyNode()
}

func (s *stage) others(than ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes()), func(n *node) bool { return slices.Contains(than, n) })
}

func (s *stage) named(name string) *node {
	if i := slices.IndexFunc(s.machines, func(n *node) bool { return n.name == name }); i >= 0 {
		return s.machines[i]
	}
	return s.anyNode()
}

func names(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.name)
	}
	return names
}

func (n *node) start() { n.launch(false) }

func (n *node) launch(mayExit bool) {
	s := n.stage
	var join []string
	for _, peer := range s.nodes() {
		join = append(join, peer.ip+":7400")
	}
	program, own := "parcelwise", []string(nil)
	if s.plan.depot {
		program, own = "depot", []string{"--hazards", s.path("hazards")}
	}
	log, err := os.OpenFile(n.log(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	process := exec.Command("ip", slices.Concat([]string{
		"netns", "exec", n.name, filepath.Join(s.Bin, program), "serve", "--keys", s.path("keys"), "--name", n.name, "--data", n.data(),
		"--run-dir", n.runDir(), "--listen", n.ip + ":7400", "--http", n.ip + ":7700", "--join", strings.Join(join, ","), "--payments-url", "http://" + recorderIP + ":9000",
	}, own, n.flags)...)
	process.Stdout, process.Stderr, process.Env = log, log, append(os.Environ(), "GOMAXPROCS=4")
	if s.plan.anyProcessors {
		process.Env = append(process.Env, "GOMAXPROCS=")
	}
	must(process.Start())
	exited, allowed := make(chan struct{}), new(atomic.Bool)
	allowed.Store(mayExit)
	n.process, n.exited, n.mayExit = process, exited, allowed
	n.pid.Store(int64(process.Process.Pid))
	go func() {
		err := process.Wait()
		death := n.recordDeath(process.Process.Pid)
		s.expect("contract", n.name+" exits only when it has a reason", true, allowed.Load() || death != nil, err)
		close(exited)
		if death != nil {
			n.revive(death, allowed)
		}
	}()
}

func (n *node) running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

func (n *node) signal(sig syscall.Signal) { n.process.Process.Signal(sig) }
func (n *node) pause()                    { n.signal(syscall.SIGSTOP) }
func (n *node) wake()                     { n.signal(syscall.SIGCONT) }

func (n *node) kill() {
	n.control.Lock()
	defer n.control.Unlock()
	n.mayExit.Store(true)
	n.signal(syscall.SIGKILL)
	<-n.exited
}

func (n *node) terminate() {
	n.control.Lock()
	defer n.control.Unlock()
	n.mayExit.Store(true)
	n.signal(syscall.SIGTERM)
	select {
	case <-n.exited:
	case <-time.After(20 * time.Second):
		n.kill()
	}
	n.stage.expect("contract", n.name+"'s exit code, within 20 s of SIGTERM", 0, n.process.ProcessState.ExitCode())
}

func (n *node) runDir() string { return n.stage.path("run", n.name) }

// reboot empties the memory of a machine whose node is not running.
func (n *node) reboot() {
	must(os.RemoveAll(n.runDir()))
	must(os.Mkdir(n.runDir(), 0o700))
}

func (n *node) wipe() { must(os.RemoveAll(n.data())) }

func (n *node) copyDisk() {
	n.pause()
	sleep(0.2)
	shell("rm -rf '%[1]s.old'; cp -a '%[1]s' '%[1]s.old'", n.data())
	n.wake()
}

func (n *node) bringBackCopy() { shell("rm -rf '%[1]s'; mv '%[1]s.old' '%[1]s'", n.data()) }

func (n *node) hasSetAside() bool {
	notes, _ := filepath.Glob(filepath.Join(n.data(), "set-aside", "*", "CONDEMNED"))
	return len(notes) > 0
}

// awaitWhole waits until every node is ready and sees nothing amiss but the nodes
// that are draining, and sends the probes back to them all.
func (s *stage) awaitWhole(after string, draining ...*node) {
	sound := func(e record.Event) bool {
		v := e.View
		if !e.OK() || v == nil || !v.InMajority || v.Shards.UnderReplicated+v.Shards.Unavailable > 0 || len(v.Nodes) != len(s.nodes()) {
			return false
		}
		for _, n := range v.Nodes {
			want := "alive"
			if slices.Contains(names(draining), n.Name) {
				want = "draining"
			}
			if n.State != want {
				return false
			}
		}
		return true
	}
	for start := record.Now(); ; sleep(0.2) {
		var amiss atomic.Pointer[record.Event]
		each(s.nodes(), func(n *node) {
			if e := s.status(n); !sound(e) {
				amiss.Store(&e)
			}
		})
		if e := amiss.Load(); e == nil || record.Now()-start > 45*record.Second {
			s.record.Add(record.Event{Kind: record.Whole, Start: start, Message: after})
			if e != nil {
				panic(abandon(fmt.Sprintf("not whole 45 s after %s: %s", after, record.Text(e))))
			}
			each(s.nodes(), func(n *node) { n.shunned.Store(false) })
			return
		}
	}
}
