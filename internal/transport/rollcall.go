package transport

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A roll call is a handshake and nothing more. A hello's layout is frozen, so nodes of every
// release answer it, and it changes nothing in them. A node that must not yet touch
// its disk learns in this way which release its peers run.

// Stage is how far a peer has come in an upgrade that needs a stop of all nodes.
type Stage int

// The stages.
const (
	Unknown   Stage = iota // it is silent, of another cluster, or of a later release
	Earlier                // it runs a release with an earlier wire version
	Waiting                // it runs this release, and has not converted its data folder
	Converted              // it runs this release on a folder that earlier ones refuse
)

// rollCallTimeout leaves time for TLS on a busy machine.
const rollCallTimeout = 3 * time.Second

// CallRoll asks whatever node has its transport at addr.
func (t *Transport) CallRoll(ctx context.Context, addr string) (ident.Node, Stage) {
	ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
	defer cancel()
	c, err := t.cfg.Env.Net.Dial(ctx, addr)
	if err != nil {
		return 0, Unknown
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	reply, _ := t.greet(c, 0, forRollCall, 0) // a refusal tells as much as a welcome
	return reply.from, t.stageOf(reply, reply.verdict == waiting)
}

func (t *Transport) stageOf(h hello, waits bool) Stage {
	switch {
	case h.cluster != t.cfg.Cluster() || h.version > version:
		return Unknown
	case h.version < version:
		return Earlier
	case waits:
		return Waiting
	}
	return Converted
}
