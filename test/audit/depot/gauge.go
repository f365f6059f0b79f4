package main

import (
	"encoding/binary"
	"fmt"

	"github.com/keelhaul/keelhaul/actor"
)

var gauges = actor.Define("gauge", actor.On[Nudge]("poke"))

// Gauge counts its turns in a field that only its binary form can keep, and shows readers a copy.
type Gauge struct {
	Turns int64 `json:"turns"`
	count uint64
}

func init() { actor.ByMethods[Gauge]("count") }

func (g *Gauge) MarshalBinary() ([]byte, error) {
	return binary.BigEndian.AppendUint64(nil, g.count), nil
}

func (g *Gauge) UnmarshalBinary(form []byte) error {
	if len(form) != 8 {
		return fmt.Errorf("a gauge has 8 bytes, not %d", len(form))
	}
	g.set(binary.BigEndian.Uint64(form))
	return nil
}

func (g *Gauge) set(count uint64) { g.count, g.Turns = count, int64(count) }

// Nudge only takes a turn.
type Nudge struct{}

func (Nudge) Apply(t *actor.Turn[Gauge]) error {
	t.State.set(t.State.count + 1)
	return nil
}
