//go:build amd64 || arm64

package env

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// Go announces each system call to its scheduler, in case the call blocks. In a
// process that was asleep, that wakes the monitor thread, which then looks every
// 20 µs until the process sleeps again. For a heartbeat this costs more than the
// heartbeat does. Go's sockets never block, so ours make their small calls unannounced.
// Package net still does the rest: waiting, deadlines and closing.

// maxQuiet is the largest buffer for such a call on a stream. Nothing can preempt the
// call, and one with a larger buffer is a sign that the process is awake anyway.
const maxQuiet = 16 << 10

// quietly repeats a system call on a socket until it no longer says to wait.
func quietly(await func(func(fd uintptr) bool) error, call func(fd uintptr) (uintptr, syscall.Errno)) (n int, err error) {
	var done struct {
		n     uintptr
		errno syscall.Errno
	}
	err = await(func(fd uintptr) bool {
		for done.errno = syscall.EINTR; done.errno == syscall.EINTR; {
			done.n, done.errno = call(fd)
		}
		return done.errno != syscall.EAGAIN
	})
	if err == nil && done.errno != 0 {
		err = done.errno
	}
	if err != nil {
		return 0, err
	}
	return int(done.n), nil
}

// netError words an error as package net would have.
func netError(op string, local, remote net.Addr, err error) error {
	switch e := err.(type) {
	case nil:
		return nil
	case *net.OpError:
		err = e.Err
	case syscall.Errno:
		err = os.NewSyscallError(op, e)
	}
	return &net.OpError{Op: op, Net: local.Network(), Source: local, Addr: remote, Err: err}
}

type quietTCP struct {
	*net.TCPConn
	raw syscall.RawConn
}

func quietStream(c *net.TCPConn) net.Conn {
	raw, err := c.SyscallConn()
	if err != nil {
		return c
	}
	return &quietTCP{c, raw}
}

func (c *quietTCP) Read(b []byte) (int, error) {
	if len(b) == 0 || len(b) > maxQuiet {
		return c.TCPConn.Read(b)
	}
	n, err := quietly(c.raw.Read, func(fd uintptr) (uintptr, syscall.Errno) {
		n, _, errno := syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
		return n, errno
	})
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, netError("read", c.LocalAddr(), c.RemoteAddr(), err)
}

func (c *quietTCP) Write(b []byte) (int, error) {
	if len(b) == 0 || len(b) > maxQuiet {
		return c.TCPConn.Write(b)
	}
	rest := b
	_, err := quietly(c.raw.Write, func(fd uintptr) (uintptr, syscall.Errno) {
		for len(rest) > 0 {
			n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)))
			if errno != 0 {
				return 0, errno
			}
			rest = rest[n:]
		}
		return 0, 0
	})
	return len(b) - len(rest), netError("write", c.LocalAddr(), c.RemoteAddr(), err)
}

type quietUDP struct {
	*net.UDPConn
	raw syscall.RawConn
	six bool // the socket's addresses are those of IPv6
}

func quietPackets(c *net.UDPConn) net.PacketConn {
	raw, err := c.SyscallConn()
	if err != nil {
		return c
	}
	return &quietUDP{c, raw, c.LocalAddr().(*net.UDPAddr).IP.To4() == nil}
}

// sockaddr holds a sockaddr_in or a sockaddr_in6. Both begin with the family and the port.
type sockaddr [syscall.SizeofSockaddrInet6]byte

func (a *sockaddr) ip(six bool) []byte {
	if six {
		return a[8:24]
	}
	return a[4:8]
}

// ReadFrom leaves out the zone of a link-local sender. Gossip answers the address that a packet names.
func (c *quietUDP) ReadFrom(b []byte) (int, net.Addr, error) {
	var from sockaddr
	n, err := quietly(c.raw.Read, func(fd uintptr) (uintptr, syscall.Errno) {
		size := uint32(len(from))
		n, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0,
			uintptr(unsafe.Pointer(&from)), uintptr(unsafe.Pointer(&size)))
		return n, errno
	})
	if err != nil {
		return 0, nil, netError("read", c.LocalAddr(), nil, err)
	}
	return n, &net.UDPAddr{IP: from.ip(c.six), Port: int(binary.BigEndian.Uint16(from[2:]))}, nil
}

func (c *quietUDP) WriteTo(b []byte, addr net.Addr) (int, error) {
	udp, ok := addr.(*net.UDPAddr)
	if !ok {
		return c.UDPConn.WriteTo(b, addr)
	}
	family, ip := syscall.AF_INET, udp.IP.To4()
	if c.six {
		family, ip = syscall.AF_INET6, udp.IP.To16()
	}
	if ip == nil || udp.Zone != "" {
		return c.UDPConn.WriteTo(b, addr)
	}
	var to sockaddr
	binary.NativeEndian.PutUint16(to[0:], uint16(family))
	binary.BigEndian.PutUint16(to[2:], uint16(udp.Port))
	copy(to.ip(c.six), ip)
	n, err := quietly(c.raw.Write, func(fd uintptr) (uintptr, syscall.Errno) {
		n, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0,
			uintptr(unsafe.Pointer(&to)), uintptr(len(to)))
		return n, errno
	})
	return n, netError("write", c.LocalAddr(), addr, err)
}
