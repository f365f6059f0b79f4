package schema

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"sync"
)

// The first byte of a stamp's originals. The edits for indented JSON are longer than its white space, and much alike.
const (
	isPlain    = 0
	isDeflated = 1

	deflateFrom = 4 << 10
)

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // the level is valid
	return w
}}

func packEntries(entries map[uint64][]byte) []byte {
	if len(entries) == 0 {
		return nil
	}
	plain := []byte{isPlain}
	for _, key := range slices.Sorted(maps.Keys(entries)) { // an unchanged state must be written in the same bytes
		plain = append(binary.AppendUvarint(binary.BigEndian.AppendUint64(plain, key), uint64(len(entries[key]))), entries[key]...)
	}
	if len(plain) < deflateFrom {
		return plain
	}
	deflated, w := bytes.NewBuffer([]byte{isDeflated}), deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(deflated)
	_, _ = w.Write(plain[1:]) // a buffer takes anything
	_ = w.Close()
	return deflated.Bytes()
}

func unpackEntries(stored []byte) (_ map[uint64][]byte, err error) {
	plain := stored[1:]
	if stored[0] == isDeflated {
		plain, err = io.ReadAll(flate.NewReader(bytes.NewReader(plain)))
	}
	if err != nil || stored[0] > isDeflated {
		return nil, errBadStamp
	}
	entries := map[uint64][]byte{}
	for rest := bytes.NewBuffer(plain); rest.Len() > 0; {
		key := rest.Next(8)
		size, err := binary.ReadUvarint(rest)
		if err != nil || size > uint64(rest.Len()) {
			return nil, errBadStamp
		}
		entries[binary.BigEndian.Uint64(key)] = rest.Next(int(size))
	}
	return entries, nil
}
