package env

import (
	"math"
	"syscall"
)

// FileLimit is how many file descriptors the process may have open. Zero means no limit.
//
// Files and sockets come out of the same limit, and anyone who can reach a port can
// make the node open a socket. So it is divided in advance, and each port turns
// connections away at its share. An eighth is nobody's: it is for the application, for
// calls to services, and for the files that are open only for a moment.
type FileLimit int

// Store is how many files the store may keep open.
func (l FileLimit) Store() int { return l.share(4, 1000) }

// MaxLobby is the size of a lobby when descriptors are plenty.
const MaxLobby = 1024

// Lobby is how many connections a port may keep that have yet to say who they are.
func (l FileLimit) Lobby() int { return l.share(16, MaxLobby) }

// Peers is how many connections other nodes may have to this one. A peer needs two, and
// one for each stream. As many again are left for those that this node opens.
func (l FileLimit) Peers() int { return l.share(8, 16<<10) }

// Clients is how many connections the API may keep: all that is left.
func (l FileLimit) Clients() int {
	if l == 0 {
		return math.MaxInt
	}
	const lobbies = 3 // gossip's, and the transport's for TLS and for its own handshake
	return max(1, int(l-l/8)-l.Store()-lobbies*l.Lobby()-2*l.Peers())
}

// share is one of so many parts of the limit, but no more than is of use.
func (l FileLimit) share(parts, most int) int {
	if l == 0 {
		return most
	}
	return max(1, min(int(l)/parts, most))
}

// ProcessFileLimit is this process's. Go has raised it to the hard limit at the start.
func ProcessFileLimit() FileLimit {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil || limit.Cur > math.MaxInt32 {
		return 0
	}
	return FileLimit(limit.Cur)
}
