package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/keelhaul/keelhaul/actor"
)

var crates = actor.Define("crate", actor.OnQuestion[Pack]("pack"))

// Crate has a binary form, so that its cargo reaches the disk and the wire byte for byte.
type Crate struct {
	Turns uint64 `json:"turns"`
	Cargo []byte `json:"cargo,omitempty"`
}

func init() { actor.ByMethods[Crate]("turns and cargo") }

func (c *Crate) MarshalBinary() ([]byte, error) {
	return append(binary.BigEndian.AppendUint64(nil, c.Turns), c.Cargo...), nil
}

func (c *Crate) UnmarshalBinary(form []byte) error {
	if len(form) < 8 {
		return errors.New("a crate has at least 8 bytes")
	}
	c.Turns, c.Cargo = binary.BigEndian.Uint64(form), append([]byte(nil), form[8:]...)
	return nil
}

// Pack fills the crate with Size bytes, by repeating its note, and replies with
// them. If Rant is set, it then refuses with a reason of so many bytes.
type Pack struct {
	Note []byte `json:"note"`
	Size int    `json:"size"`
	Rant int    `json:"rant"`
	// Digest is for whoever checks the history. The crate does not look at it.
	Digest string `json:"digest,omitempty"`
}

// Packed is the reply to a Pack.
type Packed struct {
	Cargo []byte `json:"cargo"`
}

func (m Pack) Answer(t *actor.Turn[Crate]) (Packed, error) {
	t.State.Turns++
	t.State.Cargo = bytes.Repeat(m.Note, m.Size/len(m.Note)+1)[:m.Size]
	if m.Rant > 0 {
		return Packed{}, rant(m.Rant)
	}
	return Packed{t.State.Cargo}, nil
}

// rant is made of a character that JSON may spell with six.
func rant(size int) error { return errors.New(strings.Repeat("<", size)) }
