package journal

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Where a hash stands for the thing itself, and clients choose what goes into it, it
// must be a cryptographic one. A fast hash can be run backwards, to make a message
// that passes for a given other. Filters may use one, since a false match only costs
// them a read. And it must be long: two messages that agree in 64 bits are found in a minute.

// Digest is the first 128 bits of a SHA-256. Up to cluster version 2, only the first half was kept.
type Digest [2]uint64

// digest is that of head and then rest. It is part of the disk format.
func digest(head, rest []byte) Digest {
	var room [512]byte
	if len(head)+len(rest) <= len(room) {
		return digestOf(append(append(room[:0], head...), rest...))
	}
	h := sha256.New() // which allocates, and takes all that it is given to the heap
	h.Write(bytes.Clone(head))
	h.Write(rest)
	return cutDigest(h.Sum(nil))
}

// digestOf allocates nothing.
func digestOf(data []byte) Digest {
	sum := sha256.Sum256(data)
	return cutDigest(sum[:])
}

func cutDigest(sum []byte) Digest {
	return Digest{binary.BigEndian.Uint64(sum), binary.BigEndian.Uint64(sum[8:])}
}

// Fingerprint tells a repeat of a message from another one under the same id.
func Fingerprint(message string, body []byte) Digest {
	var head [80]byte // spares the longest name an allocation
	return digest(appendText(head[:0], message), body)
}

// Matches reports whether a receipt is that of the message with this fingerprint.
func (d Digest) Matches(r *pb.Receipt) bool {
	return r.Fingerprint == d[0] && (r.FingerprintRest == d[1] || r.FingerprintRest == 0)
}
