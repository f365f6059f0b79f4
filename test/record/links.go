package main

import (
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

// Not every kernel has netem, so packets that are to be late are routed through a tunnel device whose far end is the recorder.

type delay struct {
	by     time.Duration
	uneven bool
}

var delays sync.Map // by a node's address

func ioctl[T any](fd int, request uintptr, argument *T) error {
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(argument))); errno != 0 {
		return os.NewSyscallError("ioctl", errno)
	}
	return nil
}

var openTunnel = sync.OnceFunc(func() {
	const setInterface, bareIP = 0x400454ca, 0x1001 // TUNSETIFF, and IFF_TUN|IFF_NO_PI
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	must(err)
	must(ioctl(fd, setInterface, &struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{name: [16]byte{'l', 'a', 'g'}, flags: bareIP}))
	sh(`cd /proc/sys/net/ipv4; echo 1 >ip_forward; for c in all br0 lag; do echo 0 >conf/$c/rp_filter; echo 1 >conf/$c/accept_local; done
		ip link set lag txqueuelen 10000 up; ip route add default dev lag src 10.9.0.1 table 7; ip rule add iif br0 table 7`)
	go echoLate(os.NewFile(uintptr(fd), "lag"))
})

// echoLate hands each packet back to the kernel later. Uneven links also reorder packets, and double one in twenty.
func echoLate(tunnel *os.File) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	wires := map[time.Duration]chan packet{}
	for {
		bytes := make([]byte, 1500)
		n, err := tunnel.Read(bytes)
		must(err)
		d, from, to := delay{}, netip.AddrFrom4([4]byte(bytes[12:])).String(), netip.AddrFrom4([4]byte(bytes[16:])).String()
		for _, end := range []string{to, from} {
			if found, ok := delays.Load(end); ok {
				d = found.(delay)
			}
		}
		if d.uneven {
			for range 1 + rand.IntN(20)/19 {
				time.AfterFunc(rand.N(d.by), func() { _, _ = tunnel.Write(bytes[:n]) })
			}
			continue
		}
		if wires[d.by] == nil {
			wire := make(chan packet, 1<<16)
			wires[d.by] = wire
			go func() {
				for p := range wire {
					time.Sleep(time.Until(p.due))
					_, _ = tunnel.Write(p.bytes)
				}
			}()
		}
		wires[d.by] <- packet{bytes[:n], time.Now().Add(d.by)}
	}
}

// delayLinks delays what passes between v and its peers by so many milliseconds each way, or if uneven by up to that.
func delayLinks(v *node, ms int, uneven bool) (mend func()) {
	openTunnel()
	delays.Store(v.ip, delay{time.Duration(ms) * time.Millisecond, uneven})
	peers := except(v)
	each(peers, func(n *node) {
		sh("%s ip route replace %s via 10.9.0.1; %s ip route replace %s via 10.9.0.1", v.enter(), n.ip, n.enter(), v.ip)
	})
	return func() {
		each(peers, func(n *node) {
			sh("%s ip route flush %s/32; %s ip route flush %s/32", v.enter(), n.ip, n.enter(), v.ip)
		})
		delays.Delete(v.ip)
	}
}

// moveAway adds so many milliseconds to every client's round trip.
func moveAway(ms int) {
	openTunnel()
	delays.Store("10.9.0.1", delay{by: time.Duration(ms) * time.Millisecond})
	sh("ip rule add iif lo to 10.9.0.0/24 table 7")
}
