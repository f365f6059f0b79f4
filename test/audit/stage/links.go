package stage

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// A bad link excuses nothing: its node counts as neither down nor cut off, and
// probes still go through it. Clients' own links stay sound.
const (
	badFor      = 25 // seconds
	lossPercent = 25
	lagEachWay  = 250 * time.Millisecond
)

// eachLink does something for both ends of each of the victim's links.
func (f *fault) eachLink(do func(here, there *node)) {
	each(f.others(f.victim), func(peer *node) {
		do(f.victim, peer)
		do(peer, f.victim)
	})
}

// loss drops some of the packets between the victim and its peers, each way.
func (f *fault) loss() {
	f.eachLink(func(here, there *node) {
		shell("ip netns exec %s nft 'add rule ip audit in ip saddr %s numgen random mod 100 < %d counter drop'", here.name, there.ip, lossPercent)
	})
	f.hold(badFor, nil, nil)
	for _, n := range f.nodes() {
		rules, err := exec.Command("ip", "netns", "exec", n.name, "nft", "list", "ruleset").Output()
		must(err)
		f.expect("complete", "each of "+n.name+"'s bad links lost packets", false, strings.Contains(string(rules), "packets 0 "), string(rules))
		n.heal()
	}
}

// lag delays every packet between the victim and its peers. Not every kernel has
// netem, so they are routed through a tunnel device whose far end is the recorder.
func (f *fault) lag() {
	tunnel := openTunnel("lag")
	defer tunnel.Close()
	shell(`cd /proc/sys/net/ipv4; echo 1 >ip_forward; for c in all br0 lag; do echo 0 >conf/$c/rp_filter; done
		ip link set lag txqueuelen 10000 up; ip route add default dev lag table 7; ip rule add iif br0 table 7`)
	var delayed atomic.Int64
	go echoLate(tunnel, &delayed)
	f.eachLink(func(here, there *node) { shell("ip -n %s route add %s via %s", here.name, there.ip, recorderIP) })
	f.hold(badFor, nil, nil)
	f.eachLink(func(here, there *node) { shell("ip -n %s route del %s", here.name, there.ip) })
	time.Sleep(2 * lagEachWay) // for the packets on their way
	shell("ip rule del iif br0 table 7")
	f.expect("complete", "the slow links carried packets", true, delayed.Load() > 1000, delayed.Load())
}

// echoLate hands each packet back to the kernel a while later, in order, until the tunnel is closed.
func echoLate(tunnel *os.File, delayed *atomic.Int64) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	wire := make(chan packet, 1<<16)
	defer close(wire)
	go func() {
		for p := range wire {
			time.Sleep(time.Until(p.due))
			if _, err := tunnel.Write(p.bytes); err == nil {
				delayed.Add(1)
			}
		}
	}()
	for {
		bytes := make([]byte, 1500)
		n, err := tunnel.Read(bytes)
		if err != nil {
			return
		}
		wire <- packet{bytes[:n], time.Now().Add(lagEachWay)}
	}
}

// openTunnel makes a device for bare IP packets, which lasts until it is closed.
func openTunnel(name string) *os.File {
	const setInterface, bareIP = 0x400454ca, 0x1001 // Linux's TUNSETIFF, and IFF_TUN|IFF_NO_PI
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	must(err)
	request := struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{flags: bareIP}
	copy(request.name[:], name)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), setInterface, uintptr(unsafe.Pointer(&request))); errno != 0 {
		must(os.NewSyscallError("TUNSETIFF", errno))
	}
	return os.NewFile(uintptr(fd), name)
}
