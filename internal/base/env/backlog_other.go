//go:build !linux

package env

import (
	"net"
	"time"
)

// InBacklog is zero, since only Linux says how long a connection waited to be accepted.
func InBacklog(net.Conn) time.Duration { return 0 }

// Silent is false, since only Linux says what a connection has received.
func Silent(net.Conn) bool { return false }
