package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/klauspost/compress/zstd"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
)

const (
	// partBytes is the size at which a part takes no more rows. It is held in memory
	// whole, so that none of it is used before all of it is checked.
	partBytes = 32 << 20
	// maxPartBytes leaves room for the last page, which may hold one very large row.
	maxPartBytes = partBytes + limits.Page
)

// Part is one file of rows.
type Part struct {
	Rows   int64  `json:"rows"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

func compress(rows api.Rows) []byte {
	w, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)) // fails only on bad options
	return w.EncodeAll(rows, nil)
}

func decompress(data []byte) (api.Rows, error) {
	r, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPartBytes), zstd.WithDecoderConcurrency(1)) // likewise
	defer r.Close()
	return r.DecodeAll(data, nil)
}

func (m *Manifest) partName(s *Shard, i int) string {
	return fmt.Sprintf("%s/%05d-%d.zst", m.ID, s.Start, i)
}

// writePart adds a part to s.
func (m *Manifest) writePart(ctx context.Context, store Store, s *Shard, rows api.Rows, count int64) error {
	name, data := m.partName(s, len(s.Parts)), compress(rows)
	if err := store.Put(ctx, name, data); err != nil {
		return fmt.Errorf("cannot write %s: %w", name, err)
	}
	s.Parts = append(s.Parts, Part{Rows: count, Bytes: int64(len(data)), SHA256: checksum(data)})
	return nil
}

// readPart returns a part's rows only if they are all as they were written.
func (m *Manifest) readPart(ctx context.Context, store Store, s *Shard, i int) (api.Rows, error) {
	name, want := m.partName(s, i), s.Parts[i]
	data, err := get(ctx, store, name, 2*maxPartBytes)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, damaged("%s is missing", name)
	case err != nil:
		return nil, err
	case int64(len(data)) != want.Bytes:
		return nil, damaged("%s has %d bytes, not %d", name, len(data), want.Bytes)
	case checksum(data) != want.SHA256:
		return nil, damaged("%s does not match its checksum", name)
	}
	rows, err := decompress(data)
	if count, _, ok := survey(rows, s.Cut); err != nil || !ok || count != want.Rows {
		return nil, damaged("%s does not hold the %d rows of its shard", name, want.Rows)
	}
	if m.Format == firstFormat {
		if rows, err = journal.FromFirstRelease(rows); err != nil {
			return nil, damaged("%s: %v", name, err)
		}
	}
	return rows, nil
}

// survey counts rows and finds the last key. It fails unless all are whole and of the cut.
func survey(rows api.Rows, of api.Cut) (count int64, last []byte, ok bool) {
	for ; len(rows) > 0; count++ {
		row, rest, ok := rows.Next()
		if !ok || !(ident.Range{Start: of.Start, End: of.End}).Contains(row.Slice()) {
			return 0, nil, false
		}
		last, rows = row.Key, rest
	}
	return count, last, true
}
