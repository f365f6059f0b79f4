package env

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// InBacklog is for how long a connection that has just been accepted had been waiting in the
// kernel, since its client last spoke. It is zero where that cannot be known.
func InBacklog(c net.Conn) time.Duration {
	return time.Duration(infoOf(c).Last_data_recv) * time.Millisecond
}

// Silent reports whether not a byte has come by a connection, read or unread. It is false where that cannot be known.
func Silent(c net.Conn) bool {
	info := infoOf(c)
	return info.Segs_in > 0 && info.Bytes_received == 0 // a kernel that does not count has no segments either
}

// infoOf is zero for a connection that is not the kernel's.
func infoOf(c net.Conn) (info unix.TCPInfo) {
	switch c := c.(type) {
	case interface{ NetConn() net.Conn }:
		return infoOf(c.NetConn())
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if found, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					info = *found
				}
			})
		}
	}
	return info
}
