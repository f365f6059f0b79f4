package rogue

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/keelhaul/keelhaul/actor"
)

// State is what an actor keeps, in any of its stored forms.
type State struct {
	// Trail is a running CRC-32 of the names of the deeds that it has applied.
	Trail uint32 `json:"trail"`
	Blob  []byte `json:"blob,omitempty"`
	// The packed forms have no place for these.
	Tree *Tree  `json:"tree,omitempty"`
	Text string `json:"text,omitempty"`
}

// Tree is as deep as a deed asks.
type Tree struct {
	Below *Tree `json:"below,omitempty"`
}

// Depth counts the tree's levels.
func (t *Tree) Depth() (n int) {
	for ; t != nil; t = t.Below {
		n++
	}
	return n
}

func (s *State) apply(d Deed) {
	s.Trail = crc32.Update(s.Trail, crc32.IEEETable, []byte(d.Name))
	if d.Grow > 0 {
		s.Blob = d.Blob()
	}
	if d.Garble {
		s.Text = string(d.Bytes) + "\xff"
	}
	for range d.Depth {
		s.Tree = &Tree{s.Tree}
	}
}

// View is an actor's state as a client reads it, from either release.
type View struct {
	V1 *State `json:"v1"`
	V2 *State `json:"v2"`
}

// form is a stored form of the state. No release can read the other's without its migration.
type form interface {
	state() *State
	upgraded() bool
}

type (
	plainV1 struct {
		State State `json:"v1"`
	}
	plainV2 struct {
		State State `json:"v2"`
	}
	packedV1 plainV1 // the trail, and then the blob
	packedV2 plainV2 // the other way round
)

func (f *plainV1) state() *State  { return &f.State }
func (f *plainV2) state() *State  { return &f.State }
func (f *packedV1) state() *State { return &f.State }
func (f *packedV2) state() *State { return &f.State }

func (*plainV1) upgraded() bool  { return false }
func (*plainV2) upgraded() bool  { return true }
func (*packedV1) upgraded() bool { return false }
func (*packedV2) upgraded() bool { return true }

func init() {
	actor.ByMethods[packedV1]("trail first")
	actor.ByMethods[packedV2]("trail last")
}

const trailBytes = 4

var errShort = errors.New("the state is too short to have a trail")

func (f *packedV1) MarshalBinary() ([]byte, error) {
	return append(binary.BigEndian.AppendUint32(nil, f.State.Trail), f.State.Blob...), nil
}

func (f *packedV1) UnmarshalBinary(data []byte) error {
	if len(data) < trailBytes {
		return errShort
	}
	f.State = State{Trail: binary.BigEndian.Uint32(data), Blob: data[trailBytes:]}
	return nil
}

func (f *packedV2) MarshalBinary() ([]byte, error) {
	return binary.BigEndian.AppendUint32(slices.Clip(f.State.Blob), f.State.Trail), nil
}

func (f *packedV2) UnmarshalBinary(data []byte) error {
	end := len(data) - trailBytes
	if end < 0 {
		return errShort
	}
	f.State = State{Trail: binary.BigEndian.Uint32(data[end:]), Blob: data[:end]}
	return nil
}
