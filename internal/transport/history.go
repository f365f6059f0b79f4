package transport

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Two histories of one cluster have the same nodes, shards and epochs, so nothing in a message would show that it is not meant
// for its receiver. Every frame therefore names its sender's history, and one of another is dropped before any handler
// sees it. The connection stays, since its two ends may be of one history again in a moment.

var errOtherHistory = errors.New("the two nodes are of different histories, since a forced recovery")

// historyFor is what a frame of that kind says.
func (t *Transport) historyFor(k Kind) ident.History {
	if t.cfg.History == nil || k == KindHistories || k == KindEcho {
		return 0
	}
	return t.cfg.History()
}

// estranged reports whether a frame comes from another history.
func (t *Transport) estranged(f frame) bool { return t.historyFor(f.kind).Differs(f.history) }
