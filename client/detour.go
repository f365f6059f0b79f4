package client

import "time"

// detourLife is how long a shard keeps away from its host, at least. To try the host
// again costs its messages two or three attempts, if that is no better.
const detourLife = 10 * time.Second

// detour is a node that stands in for a shard's host.
//
// A node with bad links to its peers still answers clients and passes their probes, and the routes
// may go on naming it long after another has taken its shards. Only messages can tell. If each
// had to fail there first, a busy actor would get one through every few seconds, and fall behind.
//
// A detour ends when the shard fails by it too, when the routes name another host, or with
// the first routes after its time.
type detour struct {
	by    *node // nil if there is none
	until time.Time
}

// noteDetour takes in that a message has worked by n. It begins a detour if the host
// is up, and yet the shard's last request by it failed for no reason that the routes know of.
func (r *routing) noteDetour(sh *shard, n *node, now time.Time) {
	if sh.hostFailed && !sh.breaker.stranded && n != sh.host && sh.host.up {
		sh.detour = detour{n, now.Add(detourLife)}
		r.assign(sh)
	}
}
