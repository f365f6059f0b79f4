//go:build ignore

// A counter that may keep a text, and may pass each number on to a sink by mail.
package main

import (
	"encoding/base64"
	"math/rand/v2"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Cell struct {
	N, Sum int64
	Pad    string `json:",omitempty"`
}

type Add struct {
	V    int64
	Pad  string `json:",omitempty"` // is kept only in the history
	Fill int    `json:",omitempty"` // replaces the state's text with so many bytes
	Mail bool   `json:",omitempty"`
}

func (m Add) Answer(t *actor.Turn[Cell]) (int64, error) {
	t.State.N++
	t.State.Sum += m.V
	if m.Fill > 0 {
		var seed [32]byte
		for i := range seed {
			seed[i] = byte(rand.Int())
		}
		raw := make([]byte, m.Fill*3/4)
		rand.NewChaCha8(seed).Read(raw)
		t.State.Pad = base64.StdEncoding.EncodeToString(raw)
	}
	if m.Mail {
		actor.Send(t, actor.Key[Sink](t.Key()), Got{t.State.N})
	}
	return t.State.N, nil
}

type Sink struct{ N, Bad int64 }

type Got struct{ N int64 }

func (m Got) Apply(t *actor.Turn[Sink]) error {
	if t.State.N++; m.N != t.State.N {
		t.State.Bad++
	}
	return nil
}

func main() {
	keelhaul.Main(actor.Define("cell", actor.OnQuestion[Add]("add")), actor.Define("sink", actor.On[Got]("got", actor.Internal)))
}
