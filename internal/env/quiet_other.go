//go:build !linux || !(amd64 || arm64)

package env

import "net"

// See quiet_linux.go.

func quietStream(c *net.TCPConn) net.Conn        { return c }
func quietPackets(c *net.UDPConn) net.PacketConn { return c }
