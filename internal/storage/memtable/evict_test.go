package memtable

import (
	"encoding/binary"
	"iter"
	"testing"
)

type countedFile struct {
	File
	rows    int
	removed bool
}

func (f *countedFile) Remove() { f.removed = true }

func TestEvictionEndsWithTheLastView(t *testing.T) {
	const rows = 20_000
	for name, another := range map[string]bool{"the only view closes": false, "one of two closes": true} {
		t.Run(name, func(t *testing.T) {
			table := New(64 << 20)
			table.Freeze(func(b *Batch) {
				for i := range uint32(rows) {
					b.Add(Set, binary.BigEndian.AppendUint32([]byte{0x20}, i), make([]byte, 200))
				}
			})
			brief := table.View()
			if another {
				defer table.View().Close()
			}
			table.Retire()

			file := new(countedFile)
			err := table.Evict(func(all iter.Seq2[[]byte, []byte]) (File, error) {
				for range all {
					if file.rows++; file.rows == 10 {
						brief.Close()
					}
				}
				return file, nil
			})
			if _, total := table.Sizes(); err != nil || total != 0 {
				t.Fatalf("the table still keeps %d bytes: %v", total, err)
			}
			if another && (file.rows != rows || file.removed) {
				t.Errorf("the open view's file has %d of %d rows; removed: %t", file.rows, rows, file.removed)
			}
			if !another && (file.rows > rows/10 || !file.removed) {
				t.Errorf("%d of %d rows were written for nobody; removed: %t", file.rows, rows, file.removed)
			}
		})
	}
}
