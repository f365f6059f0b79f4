// Real processes, each in a network namespace of its own, and the faults.
package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

type node struct {
	name, ip string
	mu       sync.Mutex
	cmd      *exec.Cmd
	exited   chan struct{}
	wanted   atomic.Bool
	rank     int
	old      bool    // it runs the last release
	more     string  // flags
	peers    []*node // of a standby
}

var (
	mu      sync.Mutex
	members []*node
	made    int
	rank    = 1
	dice    *rand.Rand
	backups []string
)

func all() []*node { mu.Lock(); defer mu.Unlock(); return slices.Clone(members) }
func except(out ...*node) []*node {
	return slices.DeleteFunc(all(), func(n *node) bool { return slices.Contains(out, n) })
}
func names(ns []*node) (out []string) {
	for _, n := range ns {
		out = append(out, n.name)
	}
	return out
}

func sh(format string, a ...any) {
	line := fmt.Sprintf(format, a...)
	if out, err := exec.Command("sh", "-ec", line).CombinedOutput(); err != nil {
		die(fmt.Sprintf("%s: %v: %s", line, err, out))
	}
}

func add() *node {
	made++
	n := &node{name: fmt.Sprint("n", made), ip: fmt.Sprint("10.9.0.", 10+made), rank: rank, old: *from}
	sh(`mkdir %[1]s; cd run; mkdir %[1]s; touch %[1]s.net; unshare --net=%[1]s.net true
		ip link add v%[1]s type veth peer name eth0 netns $PWD/%[1]s.net; ip link set v%[1]s master br0 up
		nsenter --net=%[1]s.net sh -ec 'ip link set lo up; ip addr add %[2]s/24 dev eth0; ip link set eth0 up'`, n.name, n.ip)
	sh("cat /proc/sys/kernel/random/uuid > %s.boot", n.name)
	if *disks {
		sh("truncate -s 3G %[1]s.img; mkfs.ext4 -q -m 0 %[1]s.img; mount -o loop,discard %[1]s.img %[1]s", n.name)
	}
	mu.Lock()
	defer mu.Unlock()
	members = append(members, n)
	return n
}

func (n *node) url() string { return scheme + "://" + n.ip + ":7700" }

func (n *node) start() { n.wanted.Store(true); n.launch() }

func (n *node) launch() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cmd != nil || !n.wanted.Load() {
		return
	}
	var join []string
	for _, m := range map[bool][]*node{true: all(), false: n.peers}[n.peers == nil] {
		join = append(join, m.ip+":7400")
	}
	security := "--insecure"
	if *useTLS {
		security = "--keys keys"
	}
	args := strings.Fields(fmt.Sprintf("--net=run/%[1]s.net %[2]s serve %[3]s --name %[1]s --machine %[1]s --data %[7]s/%[1]s/data --run-dir %[7]s/run/%[1]s --listen %[4]s:7400 --http %[4]s:7700 --join %[5]s --memory %[6]dMiB --repair-after %[8]s",
		n.name, map[bool]string{true: os.Getenv("OLD") + "/recorder", false: *bin + "/recorder"}[n.old], security+" "+n.more, n.ip, strings.Join(join, ","), *memory, *dir, *repair))
	log, _ := os.OpenFile(n.name+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	defer log.Close()
	cmd, exited := exec.Command("unshare", append([]string{"-m", "--propagation", "slave", "sh", "-ec", "mount --bind " + n.name + `.boot /proc/sys/kernel/random/boot_id; exec nsenter "$@"`, "sh"}, args...)...), make(chan struct{})
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	cmd.Env = append(os.Environ(), fmt.Sprint("RANK_VERSION=", n.rank))
	if err := cmd.Start(); err != nil {
		die(err.Error())
	}
	n.cmd, n.exited = cmd, exited
	go func() {
		_ = cmd.Wait()
		n.mu.Lock()
		n.cmd = nil
		n.mu.Unlock()
		itself := n.wanted.Load()
		note("exit", M{"node": n.name, "code": cmd.ProcessState.ExitCode(), "itself": itself})
		close(exited)
		if itself { // as a supervisor would
			sleep(500)
			n.launch()
		}
	}()
}

func (n *node) pid() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cmd == nil {
		return 0
	}
	return n.cmd.Process.Pid
}

func (n *node) signal(s syscall.Signal) chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cmd != nil {
		_ = n.cmd.Process.Signal(s)
	}
	return n.exited
}

func (n *node) stop(s syscall.Signal) { n.wanted.Store(false); <-n.signal(s) }
func (n *node) kill()                 { n.stop(syscall.SIGKILL) }

// powerOff loses the page, and with -disks all that was not synced.
func (n *node) powerOff() {
	n.wanted.Store(false)
	if *disks {
		n.signal(syscall.SIGSTOP)
		f, _ := os.Open(n.name)
		noFlush := uint32(2)
		if _, _, e := syscall.Syscall(syscall.SYS_IOCTL, f.Fd(), 0x8004587d, uintptr(unsafe.Pointer(&noFlush))); e != 0 { // EXT4_IOC_SHUTDOWN, of the node's own loop device
			die(e.Error())
		}
		f.Close()
	}
	if n.kill(); *disks {
		// Until every user has let go of it, a mount gives the same file system again, which is shut down.
		sh("for i in $(seq 40); do umount %[1]s || { sleep 0.3; continue; }; mount -o loop,discard %[1]s.img %[1]s; touch %[1]s/up && exit; sleep 0.3; done; exit 1", n.name)
	}
	sh("rm -rf run/%[1]s/*; cat /proc/sys/kernel/random/uuid > %[1]s.boot", n.name)
}

func each(ns []*node, f func(*node)) {
	var wg sync.WaitGroup
	for _, n := range ns {
		wg.Go(func() { f(n) })
	}
	wg.Wait()
}

func block(from, to []*node, match string) {
	var ips []string
	for _, n := range from {
		ips = append(ips, n.ip)
	}
	each(to, func(n *node) {
		sh("echo 'table ip f { chain c { type filter hook input priority 0; ip saddr { %s } %s drop; }\n}' | nsenter --net=run/%s.net nft -f -", strings.Join(ips, ", "), match, n.name)
	})
}
func cut(a, b []*node) { block(a, b, ""); block(b, a, "") }
func heal()            { each(all(), func(n *node) { sh("nsenter --net=run/%s.net nft flush ruleset", n.name) }) }

func (n *node) trace(calls, inject string) func() {
	c := exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace="+calls, "-e", "inject="+calls+":"+inject, "-p", fmt.Sprint(n.pid()))
	_ = c.Start()
	return func() { _ = c.Process.Signal(syscall.SIGTERM); _ = c.Wait() }
}

func cli(via []*node, args ...string) (int, string) {
	var urls []string
	for _, n := range via {
		urls = append(urls, n.url())
	}
	args = append([]string{"--url", strings.Join(urls, ",")}, args...)
	if *useTLS {
		args = append([]string{"--ca", "keys/ca.crt", "--token-file", "keys/admin.token"}, args...)
	}
	c := exec.Command(map[bool]string{true: os.Getenv("OLD"), false: *bin}[*from]+"/keelhaul", args...)
	out, _ := c.CombinedOutput()
	return c.ProcessState.ExitCode(), string(out)
}

// whole waits until every node is ready and counts no shard as short of anything.
func whole(seconds float64) bool {
	why, total, t0 := "", 0, now()
	for ; now() < t0+1000*seconds; sleep(200) {
		why = ""
		for _, n := range all() {
			var v struct {
				Shards struct{ Total, Unavailable, Under_replicated, Moving int }
			}
			if a := ask(n, "GET", "/readyz", "", 2000); a.Status != 200 {
				why += fmt.Sprintf("%s: %s; ", n.name, a.raw)
			} else if _ = json.Unmarshal(ask(n, "GET", "/v1/cluster", "", 2000).raw, &v); v.Shards.Total == 0 || v.Shards.Unavailable+v.Shards.Moving+v.Shards.Under_replicated > 0 {
				why += fmt.Sprintf("%s: %+v; ", n.name, v.Shards)
			}
			total = v.Shards.Total
		}
		if why == "" {
			break
		}
	}
	if why != "" {
		_, doctor := cli(all(), "doctor")
		why += doctor
	}
	note("whole", M{"t0": t0, "why": why, "shards": total, "nodes": len(all())})
	return why == ""
}

func act(n *node, action string) bool {
	return ask(pick(except(n)), "POST", "/v1/cluster/nodes", fmt.Sprintf(`{"name":%q,"action":%q}`, n.name, action), 5000).Status == 200
}

func remove(v *node, drain bool) {
	for end := now() + 120000; drain && (!act(v, "drain") || !whole(90)) || !act(v, "remove"); sleep(500) {
		if now() > end {
			note("stuck", M{"what": "remove " + v.name})
			v.start()
			return
		}
	}
	mu.Lock()
	members = slices.DeleteFunc(members, func(n *node) bool { return n == v })
	mu.Unlock()
	v.kill()
	sh("rm -rf %s/data", v.name)
}

func wait(lo, hi int) { sleep(lo + dice.IntN(hi-lo+1)) }

// fault plays one, and ends it. "outage" says that the promises allow actors to wait for its end.
func fault(kind string) {
	ns := all()
	dice.Shuffle(len(ns), func(i, j int) { ns[i], ns[j] = ns[j], ns[i] })
	v := ns[0]
	fmt.Printf("%6.1f %s %s\n", (now()-began)/1000, kind, v.name)
	e := M{"kind": kind, "node": v.name, "t0": now()}
	defer func() { note("fault", e) }()
	hold := func() {
		if dice.IntN(6) == 0 {
			sleep(17000)
		} else {
			wait(300, 7000)
		}
	}
	minority := func(few []*node, hold func()) {
		cut(few, except(few...))
		t0 := now()
		hold()
		note("minority", M{"nodes": names(few), "t0": t0})
		heal()
	}
	jab := func() { // a short fault, as shards move
		n := all()[dice.IntN(len(all()))]
		note("jab", M{"node": n.name})
		switch dice.IntN(4) {
		case 0:
			n.signal(syscall.SIGSTOP)
			wait(200, 3000)
			n.signal(syscall.SIGCONT)
		case 1:
			cut([]*node{n}, except(n))
			wait(500, 3000)
			heal()
		default:
			if *disks && dice.IntN(2) == 0 {
				n.powerOff()
			}
			n.kill()
			wait(0, 1000)
			n.start()
		}
		wait(0, 1500)
	}
	switch kind {
	case "none":
		sleep(5000)
	case "kill":
		v.kill()
		hold()
		v.start()
	case "term":
		v.stop(syscall.SIGTERM)
		wait(0, 2000)
		v.start()
	case "deploy": // which changes, drops or adds an index
		rank = (rank + 1) % 4
		for _, n := range ns {
			n.stop(syscall.SIGTERM)
			n.rank = rank
			n.start()
			note("jab", M{"node": n.name})
			whole(60)
		}
	case "try-upgrade", "upgrade", "rollback": // the first keeps the way back open
		for _, n := range ns {
			if dice.IntN(3) == 0 {
				n.powerOff()
			} else {
				n.stop(syscall.SIGTERM)
			}
			n.old, n.more = kind == "rollback", map[bool]string{true: "--cluster-version 12"}[kind == "try-upgrade"]
			n.start()
			note("jab", M{"node": n.name})
			if whole(60); dice.IntN(2) == 0 {
				jab()
				whole(60)
			}
		}
		if kind == "upgrade" {
			*from = false
			for range 3 {
				jab()
			}
		}
		e["version"] = version()
		fmt.Println("       version", e["version"])
	case "pause":
		v.signal(syscall.SIGSTOP)
		hold()
		v.signal(syscall.SIGCONT)
	case "cut":
		minority(ns[:1], func() { sleep(3000); hold() })
	case "split":
		minority(ns[:(len(ns)-1)/2], func() { sleep(18000) })
	case "oneway":
		if dice.IntN(2) == 0 {
			block(ns[:1], ns[1:], "")
		} else {
			block(ns[1:], ns[:1], "")
		}
		hold()
		heal()
	case "link":
		cut(ns[:1], ns[1:2])
		hold()
		heal()
	case "lossy":
		block(ns[1:], ns[:1], "numgen random mod 100 < 20")
		hold()
		heal()
	case "jabs":
		for range 6 {
			jab()
		}
	case "wipe":
		v.kill()
		sh("rm -rf %s/data", v.name)
		v.start()
		if wait(300, 2500); dice.IntN(2) == 0 {
			v.kill()
			v.start()
		}
	case "old":
		v.kill()
		sh("cp -a %[1]s/data %[1]s/old", v.name)
		v.start()
		whole(60)
		wait(1000, 3000)
		if v.kill(); dice.IntN(2) == 0 {
			sh("rm -rf run/%s/*", v.name)
		}
		sh("rm -rf %[1]s/data; mv %[1]s/old %[1]s/data; find %[1]s/data -exec sync {} +", v.name)
		v.start()
	case "reboot":
		v.powerOff()
		wait(0, 3000)
		v.start()
	case "reboot-down":
		v.kill()
		wait(1000, 3000)
		ns[1].powerOff()
		ns[1].start()
		note("jab", M{"node": ns[1].name})
		sleep(17000)
		note("readyz", M{"for": v.name, "body": string(ask(ns[1], "GET", "/readyz", "", 2000).raw)})
		v.start()
	case "kill-all", "power-all", "kill-two":
		if e["outage"] = true; kind == "kill-two" {
			ns = ns[:2]
		}
		if kind == "power-all" {
			each(ns, (*node).powerOff)
		}
		each(ns, (*node).kill)
		wait(0, 3000)
		each(ns, (*node).start)
	case "slow":
		mend := v.trace("fsync,fdatasync", fmt.Sprint("delay_enter=", 1000*[]int{50, 300, 900, 4000}[dice.IntN(4)]))
		wait(5000, 10000)
		mend()
	case "slow-kill":
		mend := v.trace("fsync,fdatasync", fmt.Sprint("delay_enter=", 1000*[]int{200, 600, 1200}[dice.IntN(3)]))
		sleep(3000)
		ns[1].kill()
		note("jab", M{"node": ns[1].name})
		sleep(17000)
		ns[1].start()
		mend()
	case "eio":
		mend := v.trace("fsync,fdatasync", "error=EIO:when=3+")
		sleep(3000)
		mend()
		sleep(1000)
	case "starve", "starve-cut":
		var hogs []*exec.Cmd
		for range 24 {
			c := exec.Command("sh", "-c", "while :; do :; done")
			c.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
			_ = c.Start()
			hogs = append(hogs, c)
		}
		if sleep(3000); kind == "starve-cut" {
			minority(ns[:1], func() { sleep(9000) })
		}
		sleep(8000)
		for _, c := range hogs {
			_ = c.Process.Kill()
			_ = c.Wait()
		}
	case "boom":
		e["outage"] = true
		op := Op{Tag: tag(), PanicUntil: int64(now()) + 8000, Fails: []string{"exit", "goroutine"}[dice.IntN(2)]}
		if dice.IntN(2) == 0 {
			op = Op{Tag: tag(), Mail: []Out{{To: "c2", Op: js(op)}}}
		}
		m := &message{"c1", op.Tag, "op", js(op), nil}
		note("op", M{"key": m.Key, "id": m.ID, "name": "op", "op": op})
		for end := now() + 9000; now() < end; sleep(300) {
			attempt(m, nil)
		}
	case "slow-boom": // a provider that takes seconds to end its process
		e["outage"], e["kind"] = true, "boom"
		op := Op{Tag: tag(), Calls: []Dial{{Tag: fmt.Sprint("die-", int64(now())+30000, "-", []int{1500, 1900, 5000}[dice.IntN(3)])}}}
		m := &message{"c1", op.Tag, "op", js(op), nil}
		note("op", M{"key": m.Key, "id": m.ID, "name": "op", "op": op})
		insist(m, 20, nil)
		fmt.Println("      ", op.Calls[0].Tag)
		sleep(36000)
	case "workers": // no fault: it shows which nodes use them
		for _, n := range all() {
			for _, line := range regexp.MustCompile(`(?m)^keelhaul_\w*worker\w* .*`).FindAllString(string(ask(n, "GET", "/metrics", "", 2000).raw), -1) {
				fmt.Println("      ", n.name, line)
			}
		}
	case "grow":
		add().start()
		for range dice.IntN(4) {
			wait(0, 1500)
			jab()
		}
	case "drain":
		if len(ns) > max(3, *replicas) {
			act(v, "drain")
			for range dice.IntN(3) {
				jab()
			}
			remove(v, true)
		}
	case "lose": // for good
		if len(ns) > max(3, *replicas) {
			v.kill()
			sleep(4000)
			remove(v, false)
		}
	case "halves": // both must stop
		if e["outage"] = true; len(ns)%2 == 0 {
			cut(ns[:len(ns)/2], ns[len(ns)/2:])
			t0 := now()
			sleep(9000)
			note("minority", M{"nodes": names(ns), "t0": t0})
			heal()
		}
	case "narrow":
		sh("nsenter --net=run/%[1]s.net tc qdisc add dev eth0 root tbf rate 8mbit burst 32k latency 300ms; tc qdisc add dev v%[1]s root tbf rate 8mbit burst 32k latency 300ms", v.name)
		sleep(9000)
		sh("nsenter --net=run/%[1]s.net tc qdisc del dev eth0 root; tc qdisc del dev v%[1]s root", v.name)
	case "vouch": // all lose power, and one stays away
		e["outage"] = true
		each(ns, (*node).powerOff)
		each(ns[1:], (*node).start)
		sleep(3000)
		code, out := cli(ns[1:], "vouch", "--all", "--yes")
		note("vouch", M{"code": code, "out": out})
		sleep(5000)
		v.start()
	case "corrupt": // always the same node, since damage may lie unread
		v = all()[0]
		e["node"] = v.name
		_ = filepath.Walk(v.name+"/data/store-v2", func(p string, i os.FileInfo, err error) error {
			if f, _ := os.OpenFile(p, os.O_WRONLY, 0); f != nil {
				for range i.Size() / 300000 {
					_, _ = f.WriteAt([]byte("junk"), rand.Int64N(i.Size()-4))
				}
				f.Close()
			}
			return nil
		})
		sleep(4000)
		v.kill()
		v.start()
	case "recover": // of a sound cluster, which must lose nothing
		code, out := cli(ns[:1], "recover", "--tokens-above", "100000", "--json")
		if m := regexp.MustCompile(`"confirm": ?"([^"]+)"`).FindStringSubmatch(out); m != nil {
			code, out = cli(ns[:1], "recover", "--tokens-above", "100000", "--confirm", m[1])
		}
		note("recover", M{"code": code, "out": out})
		jab()
		whole(60)
		cli(ns, "calls", "release", "--yes")
	case "resume":
		act(v, "drain")
		wait(0, 600)
		for !act(v, "resume") && now() < e["t0"].(float64)+10000 {
			sleep(300)
		}
	case "rejoin":
		if len(ns) > max(3, *replicas) {
			remove(v, true)
			if mu.Lock(); !slices.Contains(members, v) {
				members = append(members, v)
			}
			mu.Unlock()
			v.start()
		}
	case "move":
		v.kill()
		made++
		ip := fmt.Sprint("10.9.0.", 10+made)
		sh("nsenter --net=run/%s.net sh -ec 'ip addr flush dev eth0; ip addr add %s/24 dev eth0'", v.name, ip)
		v.ip = ip
		v.start()
	case "rotate":
		for range 3 {
			for i := 0; ; i++ {
				sleep(1500)
				if code, out := cli(ns, "keys", "rotate", "keys"); code == 0 {
					break
				} else if i == 10 {
					note("stuck", M{"what": out})
					return
				}
			}
			jab()
		}
	case "full", "nearly-full":
		left := 100 << 20
		if e["outage"] = kind != "full"; kind == "full" {
			ns, left = ns[:1], 1<<20
		}
		each(ns, func(n *node) {
			var s syscall.Statfs_t
			_ = syscall.Statfs(n.name, &s)
			sh("fallocate -l %d %s/ballast || true", int(s.Bavail)*int(s.Bsize)-left, n.name)
		})
		sleep(9000)
		sh("rm -f n*/ballast")
		sleep(1500)
	case "storm": // several short faults at a time, while nodes come and go
		e["outage"] = true
		var wg sync.WaitGroup
		var struck sync.Map
		end := now() + 20000
		for range 2 {
			wg.Go(func() {
				for ; now() < end; sleep(rand.IntN(2500)) {
					n := pick(all())
					if _, taken := struck.LoadOrStore(n, true); taken {
						continue
					}
					switch length := skew(3500); rand.IntN(6) * min(n.pid(), 1) {
					case 0:
						n.signal(syscall.SIGSTOP)
						sleep(1000 + length)
						n.signal(syscall.SIGCONT)
					case 1:
						block(except(n)[rand.IntN(2):], []*node{n}, "")
						sleep(1000 + length)
						sh("nsenter --net=run/%s.net nft flush ruleset", n.name)
					case 2:
						n.powerOff()
					case 3:
						mend := n.trace("fsync,fdatasync", "delay_enter=400000")
						sleep(1000)
						n.powerOff()
						mend()
					default:
						n.kill()
						sleep(length)
					}
					n.start()
					struck.Delete(n)
				}
			})
		}
		for grown := false; now() < end; wait(500, 3000) {
			if n := pick(all()); !grown && dice.IntN(2) == 0 {
				add().start()
				grown = true
			} else {
				act(n, "drain")
				wait(200, 3000)
				act(n, "resume")
			}
		}
		wg.Wait()
		for _, n := range all() {
			for i := 0; !act(n, "resume") && i < 30; i++ {
				sleep(500)
			}
		}
	case "backup":
		place, t0, done := fmt.Sprint("backup", int64(now())), now(), make(chan int)
		go func() { code, _ := cli(ns, "backup", place); done <- code }()
		wait(0, 400)
		jab()
		code := <-done
		if note("backup", M{"place": place, "t0": t0, "code": code}); code == 0 {
			backups = append(backups, place)
		}
	default:
		die("no fault " + kind)
	}
}
