package env

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// InBacklog is for how long a connection that has just been accepted had been waiting in the
// kernel, since its client last spoke. It is zero where that cannot be known.
func InBacklog(c net.Conn) (waited time.Duration) {
	switch c := c.(type) {
	case interface{ NetConn() net.Conn }:
		return InBacklog(c.NetConn())
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					waited = time.Duration(info.Last_data_recv) * time.Millisecond
				}
			})
		}
	}
	return waited
}
