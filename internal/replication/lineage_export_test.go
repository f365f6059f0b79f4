package replication

import (
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// LineageSize measures the lineage that a disk has of a shard.
func LineageSize(r disk.Reader, shard ident.Shard) (rows, bytes int) {
	if err := scan(r, []Span{lineageSpan(shard)}, nil, func(k, v []byte) bool { rows++; bytes += len(k) + len(v); return true }); err != nil {
		panic(err)
	}
	return rows, bytes
}
