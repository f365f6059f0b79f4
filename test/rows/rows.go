// Package rows checks a store's rows against the disk format, with none of the journal's code.
package rows

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	kindItem   = disk.KindJournal + 11
	kindSchema = disk.KindJournal + 12
	kindsEnd   = 0x50

	refBytes   = 16
	partedTail = "\x00\x00\x00\x10\xffkh\x04"
	wholeTail  = "\xffkh\x03"
	stampTail  = "\xffkh\x02"
)

// Found is what some rows hold.
type Found struct {
	// Values are parted from their schemas, or whole, or have the stamp of an earlier release. History's stamps do not count.
	Parted, Whole, Stamped int
	// Schemas counts the rows of schemas.
	Schemas int
	// Orphans has the keys of rows with a parted value whose schema is not in their slice.
	Orphans []string
}

// Values looks through all of the journal's rows in a store.
func Values(t testing.TB, db disk.Reader) Found {
	t.Helper()
	it, err := db.NewIter(disk.Span{Start: []byte{disk.KindJournal}, End: []byte{kindsEnd}})
	if err != nil {
		t.Fatal(err)
	}
	defer it.Close()
	return Among(func(yield func(key, value []byte) bool) {
		for ok := it.First(); ok; ok = it.Next() {
			value, err := it.Value()
			if err != nil {
				t.Fatal(err)
			}
			yield(it.Key(), value)
		}
	})
}

// Among looks through rows in any order, such as a backup's.
func Among(rows func(yield func(key, value []byte) bool)) (found Found) {
	has, needs := map[string]bool{}, map[string]string{} // by slice and reference
	for key, value := range rows {
		slice := string(key[1:3])
		if key[0] == kindSchema {
			sum := sha256.Sum256(value)
			has[slice+string(sum[:refBytes])] = bytes.HasSuffix(key, sum[:refBytes])
			found.Schemas++
			continue
		}
		found.Whole += bytes.Count(value, []byte(wholeTail))
		if isLength := key[0] == kindItem && bytes.HasSuffix(key, []byte("#")); key[0] <= kindItem && !isLength {
			found.Stamped += bytes.Count(value, []byte(stampTail))
		}
		for before, after, ok := bytes.Cut(value, []byte(partedTail)); ok; before, after, ok = bytes.Cut(after, []byte(partedTail)) {
			needs[slice+string(before[len(before)-refBytes:])] = fmt.Sprintf("%q", key)
			found.Parted++
		}
	}
	for need, key := range needs {
		if !has[need] {
			found.Orphans = append(found.Orphans, key)
		}
	}
	return found
}

// Only hides from lookups the rows of other slices, as if they were on another node.
func Only(db disk.Reader, slices ident.Range) disk.Reader { return only{db, slices} }

type only struct {
	disk.Reader
	slices ident.Range
}

func (o only) Get(key []byte) ([]byte, io.Closer, error) {
	if !o.slices.Contains(ident.Slice(binary.BigEndian.Uint16(key[1:]))) {
		return nil, nil, disk.ErrNotFound
	}
	return o.Reader.Get(key)
}
