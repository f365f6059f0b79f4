package values

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// IDs has the [ID] of each of a schema's forms: the present one, and then those that it is converted from. It is empty for a damaged schema.
func IDs(stored []byte) (ids [][16]byte) {
	s, err := parseSchema(stored)
	if err != nil {
		return nil
	}
	for _, f := range s.forms {
		sum := sha256.Sum256(f.stored)
		ids = append(ids, [16]byte(sum[:]))
	}
	return ids
}

// ShortID is as much of a schema's [ID] as a receipt keeps.
func ShortID(stored []byte) uint32 {
	id := ID(stored)
	return binary.BigEndian.Uint32(id[:])
}

// Identifier gives messages their identities.
type Identifier struct {
	Schema uint32 // the [ShortID] of the codec's
	codec  *Codec
	sealed bool
}

// Identifier returns that of the codec's type.
func (c *Codec) Identifier() Identifier {
	return Identifier{ShortID(c.stored), c, c.forms[0].has(kindSealed)}
}

// Of takes a pointer. A message that could not be saved has no digest, and may still take its turn.
func (i Identifier) Of(pointer any) (identity app.Identity) {
	identity.Schema, identity.Varies = i.Schema, i.sealed
	defer func() { _ = recover() }() // of a marshaler
	if digest, err := i.codec.Digest(pointer); err == nil {
		identity.Digest = digest
	}
	return identity
}

// OfRepeat is [Identifier.Of] for a message that is to be compared with another.
func (i Identifier) OfRepeat(pointer any) (identity app.Identity) {
	if identity = i.Of(pointer); !identity.Known() {
		return identity
	}
	identity.Loose, identity.Varies = identity.Digest, true
	defer func() { _ = recover() }()
	_ = i.codec.encode(pointer, encoder{whole: true, repeat: &steadiness{tried: map[string]bool{}}}, func(e *encoder) {
		identity.Loose, identity.Varies, identity.Interpreted = i.codec.digest(e.b), i.sealed || e.repeat.doubted, e.rounded
	})
	return identity
}

// SameDigests reports whether a message has one [Codec.Digest] under both schemas, so that two digests
// which differ are of two messages. That holds if the reader has only gained fields without words, or has other types for integers.
// A float that is too large to have kept an integer makes its message [app.Identity.Interpreted].
func SameDigests(written, reader []byte) bool {
	w, err := parseSchema(written)
	if err != nil {
		return false
	}
	r, err := parseSchema(reader)
	return err == nil && slices.Equal(r.reading(w).chosen, []int{0}) && sameDigests(w.forms[0].node, r.forms[0].node, map[[2]*node]bool{})
}

func sameDigests(w, r *node, seen map[[2]*node]bool) bool {
	if w == nil || seen[[2]*node{w, r}] || w.isInteger() && r.isNumber() { // a float may have rounded what it was sent
		return true
	} else if w.kind != r.kind || w.size != r.size || w.form != r.form || w.outline != r.outline {
		return false
	}
	seen[[2]*node{w, r}] = true
	if slices.ContainsFunc(r.fields, func(f field) bool { return w.find(f.name) < 0 && f.has(kindWord) }) {
		return false // it may be an enum, whose zero is in the digest
	}
	return sameDigests(w.key, r.key, seen) && sameDigests(w.elem, r.elem, seen) && !slices.ContainsFunc(w.fields, func(f field) bool {
		i := r.find(f.name)
		return i < 0 && f.kind != kindDropped || i >= 0 && !sameDigests(f.node, r.fields[i].node, seen)
	})
}
