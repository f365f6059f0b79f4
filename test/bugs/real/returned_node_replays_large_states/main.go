//go:build ignore

// An actor with a large state, of which a turn changes a few bytes.
package main

import (
	"crypto/rand"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Document struct {
	Views   int
	Content []byte
}

type Fill struct{ Bytes int }

func (m Fill) Apply(t *actor.Turn[Document]) error {
	t.State.Content = make([]byte, m.Bytes)
	rand.Read(t.State.Content)
	return nil
}

type View struct{}

func (View) Apply(t *actor.Turn[Document]) error {
	t.State.Views++
	return nil
}

func main() { keelhaul.Main(actor.Define("document", actor.On[Fill]("fill"), actor.On[View]("view"))) }
