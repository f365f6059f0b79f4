package schema

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/app"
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
	return deflate(plain)
}

func deflate(plain []byte) []byte {
	deflated, w := bytes.NewBuffer([]byte{isDeflated}), deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(deflated)
	_, _ = w.Write(plain[1:]) // a buffer takes anything
	_ = w.Close()
	return deflated.Bytes()
}

// Deflater returns a function that deflates even short originals in stored values, for a turn that has many.
// It leaves a collection's length alone, since no part of that one's stamp begins with [isPlain].
func Deflater() func(data []byte) []byte {
	var plain, deflated []byte // the latest, since a turn often sends one document to many
	return func(data []byte) []byte {
		value, parts := app.CutStamp(data)
		if len(parts) < 2 || len(parts[1]) == 0 || parts[1][0] != isPlain {
			return data
		} else if !bytes.Equal(parts[1], plain) {
			plain, deflated = parts[1], deflate(parts[1])
		}
		if len(deflated) < len(plain) {
			parts[1] = deflated
		}
		return app.Stamped(value, parts...)
	}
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
