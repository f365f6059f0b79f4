//go:build ignore

// Command app is a node program whose main message does what its body says.
package main

import (
	"errors"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Box struct {
	N int `json:"n"`
}

type Step struct {
	Tag  string `json:"tag"`
	Kind string `json:"kind,omitempty"`
	Ms   int    `json:"ms,omitempty"`
	Pad  string `json:"pad,omitempty"`
	Out  int    `json:"out,omitempty"`
}

type Reply struct {
	Tag string `json:"tag"`
	Key string `json:"key"`
	N   int    `json:"n"`
	Pad []byte `json:"pad,omitempty"`
}

func (m Step) Answer(t *actor.Turn[Box]) (Reply, error) {
	if m.Ms > 0 {
		time.Sleep(time.Duration(m.Ms) * time.Millisecond)
	}
	switch m.Kind {
	case "refuse":
		return Reply{}, errors.New("no:" + m.Tag + ":")
	case "early":
		return Reply{}, actor.NotYet("early:%s:", m.Tag)
	case "odd":
		if t.State.N%2 == 1 {
			return Reply{}, actor.NotYet("early:%s:", m.Tag)
		}
	case "panic":
		panic("boom:" + m.Tag + ":")
	case "oddpanic":
		if t.State.N%2 == 1 {
			panic("boom:" + m.Tag + ":")
		}
	}
	t.State.N++
	return Reply{Tag: m.Tag, Key: string(t.Key()), N: t.State.N, Pad: make([]byte, m.Out)}, nil
}

// List has a reply that could be nil, and never is.
type List struct{}

func (List) Answer(t *actor.Turn[Box]) ([]string, error) {
	t.State.N++
	return []string{string(t.Key())}, nil
}

func main() {
	keelhaul.Main(actor.Define("box", actor.OnQuestion[Step]("step"), actor.OnQuestion[List]("list")))
}
