package node

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// recovered gives the epoch of a slice's shard, and the cluster's history, from one table.
func (l *life) recovered(s ident.Slice) (uint32, ident.History) {
	t := l.directory.Table()
	return t.Locate(s).Epoch, t.History
}

// askHost is for the host, which is made before the router.
func (l *life) askHost(ctx context.Context, q *journalpb.ScanQuestion) (*journalpb.ScanAnswer, error) {
	return l.router.Scan(ctx, q)
}
