package transport

import "time"

// Two nodes that post to each other could use one connection each way. But then
// every post draws a bare TCP acknowledgement, and neither dialler hears anything
// without pinging. On one connection the replies do both jobs, for half the packets.
//
// So the node with the higher identity posts on the connection that the other
// dialled. Only a dialler keeps watch, so it does that just while it is hearing
// from the other. Otherwise it uses an [outbound] of its own, as if nothing were shared.

// shareFor outlasts the gap between Raft's beats.
const shareFor = 8 * tick

// share offers a peer's post connection for posts in the other direction, and
// returns the function that withdraws it.
func (t *Transport) share(in *inbound) (withdraw func()) {
	if in.from >= t.cfg.Self {
		return func() {}
	}
	p := t.peer(in.from)
	p.shared.Store(in)
	return func() {
		// If the peer has crashed, a dial is what will show it. See [Transport.Refused].
		if p.shared.CompareAndSwap(in, nil) && in.lively() {
			_, _ = p.posts.send(frame{typ: framePing}, call{})
		}
	}
}

func (in *inbound) lively() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return time.Since(in.lastHeard) < shareFor
}

// post reports whether the post was queued.
func (p *peer) post(f frame) bool {
	if in := p.shared.Load(); in != nil && len(f.payload) <= MaxPayload {
		f.cluster, f.history = in.t.cfg.Cluster(), in.t.historyFor(f.kind)
		in.mu.Lock()
		usable, room := !in.closed && time.Since(in.lastHeard) < shareFor, !in.t.full(&in.queue, 0)
		if usable && room {
			in.enqueue(f)
		}
		in.mu.Unlock()
		if usable {
			return room
		}
	}
	_, err := p.posts.send(f, call{})
	return err == nil
}
