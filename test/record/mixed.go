package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// afflict begins one fault, such as "kill" or "lag=250". What heal does not end, mend does.
func afflict(what string, v *node, r *rand.Rand) (mend func()) {
	kind, number, _ := strings.Cut(what, "=")
	amount, _ := strconv.Atoi(number)
	say("  %s %s", what, v)
	switch kind {
	case "lag", "jitter":
		mend = delayLinks(v, amount, kind == "jitter")
	case "clock", "clock-restart": // so many seconds wrong
		if v.setClock(amount); kind == "clock-restart" {
			v.kill()
			v.start()
		}
		mend = func() { v.setClock(0) }
	case "slow-disk":
		out(false, v)
		mend = v.slowDisk("fsync,fdatasync", "exit", amount)
	case "bad-sync":
		mend = v.mayStop(v.failCalls("fsync,fdatasync", amount))
	case "bad-read":
		mend = v.mayStop(v.failCalls("pread64", amount))
	case "full":
		mend = v.mayStop(v.fillDisk)
	case "power":
		v.kill()
		v.losePower()
		mend = func() {}
	default:
		strike(kind, amount, v, r)
		return func() {}
	}
	faults++
	return mend
}

// together has each fault strike another node, and ends them all after so many seconds.
// Nothing may wait for 15 s if the nodes that are spared have a majority of every shard.
func together(kinds []string, hold float64, r *rand.Rand) {
	nodes := all()
	r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	var victims []*node
	for i, kind := range kinds {
		if !strings.HasPrefix(kind, "clock=") {
			victims = append(victims, nodes[i])
		}
	}
	if excuse(); len(victims) <= *replicas/2 && hold > 15 {
		oblige(strings.Join(kinds, "+"), victims...)
	}
	var menders []func()
	for i, kind := range kinds {
		menders = append(menders, afflict(kind, nodes[i], r))
	}
	sleep(hold)
	for _, mend := range menders {
		mend()
	}
}

// draw picks different faults, of which at most one is a wrong clock.
func draw(n int, r *rand.Rand) []string {
	kinds := strings.Fields("kill kill restart term pause pause cut cut deaf mute link loss=40 tcp udp mtu lag=250 jitter=60 slow-disk=400 bad-sync=1 bad-sync=5 bad-read=1")
	if *clocks {
		kinds = append(kinds, fmt.Sprint("clock=", []int{-86400, -20, 3, 3600, 86400 * 30}[r.IntN(5)]))
	}
	if *ownDisks {
		kinds = append(kinds, "full", "full", "power", "power", "power", "power")
	}
	r.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	return kinds[:n]
}

// tempest strikes with one to three faults at a time, and does not let the cluster mend in between.
func tempest(seconds float64, r *rand.Rand) {
	for end := now() + 1000*seconds; now() < end; sleep(2 * r.Float64()) {
		together(draw(1+r.IntN(3), r), 3*r.Float64()*r.Float64(), r)
		heal()
	}
}

// mayStop begins a fault of the disk, for which n may exit with 1.
func (n *node) mayStop(begin func() (mend func())) (mend func()) {
	out(false, n)
	n.stopping.Store(true)
	end := begin()
	return func() {
		end()
		if sleep(1); n.running() { // it may be on its way out, so it is not held to stay up
			return
		} else if state := n.cmd.ProcessState; state.ExitCode() != 1 {
			violation("crash", "%s ended with %v on a failing disk", n, state)
		}
		say("  %s has stopped itself", n)
	}
}

// failCalls has each of n's threads get EIO for those system calls, from its nth on.
func (n *node) failCalls(calls string, nth int) func() (mend func()) {
	return func() func() {
		tracer := exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace="+calls, "-e", fmt.Sprintf("inject=%s:error=EIO:when=%d+", calls, nth), "-p", fmt.Sprint(n.cmd.Process.Pid))
		must(tracer.Start())
		return func() {
			_ = tracer.Process.Signal(syscall.SIGTERM)
			defer time.AfterFunc(2*time.Second, func() { _ = tracer.Process.Kill() }).Stop() // it can hang on a process that is just ending
			_ = tracer.Wait()
		}
	}
}

func (n *node) disk() string { return *dir + "/" + n.name + ".disk" }

// makeDisk gives n a file system of its own, in a sparse file.
func (n *node) makeDisk() {
	sh("mkdir %s; truncate -s 3G %[1]s.img; mkfs.ext4 -q -m 0 %[1]s.img; mount -o loop %[1]s.img %[1]s", n.disk())
}

// openDisk opens n's file system, and makes sure that it is not the machine's.
func (n *node) openDisk() int {
	const loopDevices = 7
	var stat syscall.Stat_t
	fd, err := syscall.Open(n.disk(), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil || syscall.Fstat(fd, &stat) != nil || stat.Dev>>8&0xfff != loopDevices || stat.Ino != 2 {
		must(fmt.Errorf("%s has no disk of its own; give -disks", n))
	}
	return fd
}

func (n *node) fillDisk() (mend func()) {
	must(syscall.Close(n.openDisk()))
	sh("fallocate -l 3G %s/filler || true; cat /dev/zero >%[1]s/filler2 || true", n.disk())
	return func() { sh("rm %s/filler*; sync -f %[1]s", n.disk()) }
}

// losePower drops all that n, which must be dead, had not synced, and its page of memory.
func (n *node) losePower() {
	const shutDown = 0x8004587d // EXT4_IOC_SHUTDOWN
	const flushNothing = 2      // EXT4_GOING_FLAGS_NOLOGFLUSH
	fd, how := n.openDisk(), uint32(flushNothing)
	must(ioctl(fd, shutDown, &how))
	must(syscall.Close(fd))
	sh("for i in 1 2 3 4 5 6 7 8 9; do umount %s && break; sleep 0.1; done; ! mountpoint -q %[1]s; mount -o loop %[1]s.img %[1]s", n.disk())
	n.reboot()
}

func (n *node) clockFile() string { return *dir + "/run/" + n.name + ".clock" }

// setClock makes n's wall clock so many seconds wrong. build.sh says how.
func (n *node) setClock(seconds int) {
	if seconds != 0 && !*clocks {
		must(fmt.Errorf("a wrong clock needs -clocks"))
	}
	f, err := os.OpenFile(n.clockFile(), os.O_WRONLY|os.O_CREATE, 0o644)
	must(err)
	must(binary.Write(f, binary.NativeEndian, int64(seconds)))
	must(f.Close())
}

// upgrade takes the nodes from the program of $FROM to this one, in any order and with no care, and kills them as they first start.
func upgrade(r *rand.Rand) {
	excuse()
	for _, n := range slices.Backward(all()) {
		strike([]string{"kill", "term"}[r.IntN(2)], 0, n, r)
		n.upgraded = true
		for range 4 {
			n.start()
			sleep(0.6 * r.Float64() * r.Float64())
			if strike("kill", 0, n, r); *ownDisks && r.IntN(2) == 0 {
				n.losePower()
			}
		}
		n.start()
		sleep(2 * r.Float64())
	}
	must(os.Remove(*dir + "/parcelwise.from")) // for nodes that are added later
	tempest(8, r)
}

// lastOfMinority says how long after its cut a node last acknowledged a send.
func lastOfMinority() {
	last, cuts := 0.0, 0
	for _, o := range outages {
		if !o.Minority || o.To-o.From < 6000 {
			continue
		}
		cuts++
		for _, s := range rec.sends {
			for _, a := range s.Attempts {
				if a.Via == o.Node && a.saved() && a.End < o.To && !silenced(a) {
					last = max(last, a.End-o.From)
				}
			}
		}
	}
	if cuts > 0 {
		say("in %d long cuts, a minority's last acknowledgement came after %.0f ms", cuts, last)
	}
}
