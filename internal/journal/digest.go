package journal

import (
	"crypto/sha256"
	"encoding/binary"
)

// Where a hash stands for the thing itself, and clients choose what goes into it, it
// must be a cryptographic one. A fast hash can be run backwards, to make a message
// that passes for a given other. Filters may use one, since a false match only costs
// them a read.

// digest is the first 64 bits of the SHA-256 of head and then rest. It is part of the disk format.
func digest(head, rest []byte) uint64 {
	var sum [sha256.Size]byte
	h := sha256.New()
	h.Write(head)
	h.Write(rest)
	return binary.BigEndian.Uint64(h.Sum(sum[:0]))
}

// Fingerprint tells a repeat of a message from another one under the same id.
func Fingerprint(message string, body []byte) uint64 {
	var head [80]byte // spares the longest name an allocation
	return digest(appendText(head[:0], message), body)
}
