package node

import "github.com/keelhaul/keelhaul/internal/base/ident"

// recovered gives the epoch of a slice's shard, and the cluster's history, from one table.
func (l *life) recovered(s ident.Slice) (uint32, ident.History) {
	t := l.directory.Table()
	return t.Locate(s).Epoch, t.History
}
