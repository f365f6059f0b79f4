package app

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// From cluster version 7 to 10 a stored value was followed by a stamp, which says what type wrote it. Package frozen
// reads stamps. To all others one is no part of the value, and must be cut off before that is shown or compared. A collection's length still has one.
//
//	value | for each part of the stamp: length (uvarint), bytes | length of all those (4) | stampMagic
//
// The magic is not UTF-8, so no JSON or text ends in it.
const (
	stampMagic   = "\xffkh\x02"
	stampTrailer = 4 + len(stampMagic)
)

// Stamped returns a value with a stamp of some parts. It may append to the value.
func Stamped(value []byte, parts ...[]byte) []byte {
	for len(parts) > 0 && len(parts[len(parts)-1]) == 0 {
		parts = parts[:len(parts)-1]
	}
	if len(parts) == 0 {
		return value
	}
	size := len(value)
	for _, part := range parts {
		value = append(binary.AppendUvarint(value, uint64(len(part))), part...)
	}
	return append(binary.BigEndian.AppendUint32(value, uint32(len(value)-size)), stampMagic...)
}

// Unstamped returns the JSON of a stored message, in whichever form, or an old value without its stamp.
func Unstamped(data []byte) []byte {
	if v, whole := CutValue(data); whole {
		return v.JSON
	} else if v, parted := cutValue(data, partedMagic); parted {
		return v.JSON
	}
	if end := len(data) - stampTrailer; end >= 0 && bytes.HasSuffix(data, []byte(stampMagic)) {
		if size := binary.BigEndian.Uint32(data[end:]); uint64(size) <= uint64(end) {
			return slices.Clip(data[:end-int(size)])
		}
	}
	return data
}

// CutStamp undoes [Stamped].
func CutStamp(data []byte) (value []byte, parts [][]byte) {
	if value = Unstamped(data); len(value) == len(data) || !bytes.HasSuffix(data, []byte(stampMagic)) {
		return data, nil
	}
	for rest := data[len(value) : len(data)-stampTrailer]; len(rest) > 0; {
		size, n := binary.Uvarint(rest)
		if n <= 0 || size > uint64(len(rest)-n) {
			return data, nil // it only ends like a stamp
		}
		parts, rest = append(parts, slices.Clip(rest[n:n+int(size)])), rest[n+int(size):]
	}
	return value, parts
}

// Counted is the size of a stored value as the limits see it: its JSON if it has that, and otherwise its fields. An old
// value's stamp does not count, as far as there is room set aside for that.
func Counted(data []byte) int {
	v, whole := CutValue(data)
	switch {
	case !whole:
		return max(len(Unstamped(data)), len(data)-limits.Stamp)
	case len(v.JSON) > 0:
		return len(v.JSON)
	}
	return len(v.Fields)
}
