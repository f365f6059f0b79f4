package journal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Identity is what a receipt keeps of its message's meaning, beside the [Fingerprint] of its bytes:
//
//	2 bytes of a checksum of the message's name | 4 of its schema's id | 16 of a digest of its name and value
//
// A message without a digest has only the first two. A receipt from before cluster version 11 has nothing.
type Identity []byte

const identityName, identitySchema, identityDigest = 2, 6, 22 // where each part ends

// IdentityOf is that of a message with this name.
func IdentityOf(message string, of app.Identity) Identity {
	b := binary.BigEndian.AppendUint16(make([]byte, 0, identityDigest), nameSum(message))
	if !of.Known() {
		return b
	}
	var room [128]byte
	d := digestOf(append(appendText(room[:0], message), of.Digest[:]...))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, of.Schema), d[0]), d[1])
}

func nameSum(message string) uint16 {
	return uint16(crc32.ChecksumIEEE(unsafe.Slice(unsafe.StringData(message), len(message)))) // a copy would go to the heap
}

// OtherName reports whether the message surely had another name.
func (i Identity) OtherName(message string) bool {
	return len(i) >= identityName && binary.BigEndian.Uint16(i) != nameSum(message)
}

// Schema is the id of the schema that the digest was made under, if there is a digest.
func (i Identity) Schema() (id uint32, ok bool) {
	if len(i) != identityDigest {
		return 0, false
	}
	return binary.BigEndian.Uint32(i[identityName:]), true
}

// SameValue reports whether both have digests, and those are equal.
func (i Identity) SameValue(other Identity) bool {
	return len(i) == identityDigest && len(other) == identityDigest && bytes.Equal(i[identitySchema:], other[identitySchema:])
}
