package replication

import (
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// LineageRows counts those that a disk has of a shard.
func LineageRows(r disk.Reader, shard ident.Shard) (rows int) {
	if err := scan(r, []Span{lineageSpan(shard)}, nil, func(_, _ []byte) bool { rows++; return true }); err != nil {
		panic(err)
	}
	return rows
}
