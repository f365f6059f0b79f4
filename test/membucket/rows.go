package membucket

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/must"
)

// Extract writes a cut of an archive to a store as a backup, with no disk but memory.
func Extract(ctx context.Context, from *archive.Archive, cut *archive.Record,
	to objects.Store) (*backup.Manifest, error) {
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS, e.Map = vfs.NewMem(), nil
	return backup.Extract(ctx, from, cut, backup.Scratch{Env: e, Dir: "/scratch", Memory: 32 << 20}, to,
		backup.Options{})
}

// Rows are a backup's values, by their keys.
type Rows map[string]string

// Rows reads the one backup that the bucket holds.
func (b *Bucket) Rows() Rows {
	all, decoder := Rows{}, must.Get(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
	defer decoder.Close()
	for name, data := range b.Files() {
		if !strings.HasSuffix(name, ".zst") {
			continue
		}
		for row, rest, ok := api.Rows(must.Get(decoder.DecodeAll(data, nil))).Next(); ok; row, rest, ok = rest.Next() {
			all[string(row.Key)] = string(row.Value)
		}
	}
	return all
}

// Equal fails at the first key under which two backups differ.
func (r Rows) Equal(want Rows) error {
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(r))) {
		got, has := r[key]
		if wanted, should := want[key]; got != wanted || has != should {
			return fmt.Errorf("of %d rows, %q is there: %v, with %.200q; it should be: %v, with %.200q",
				len(want), key, has, got, should, wanted)
		}
	}
	return nil
}
