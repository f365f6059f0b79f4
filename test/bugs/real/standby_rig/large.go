//go:build ignore

// Documents of megabytes, each turn of which writes the whole state anew.
package main

import (
	"crypto/rand"
	"strings"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

var release string

type Document struct{ Text string }

type Rewrite struct{ Bytes int }

func (m Rewrite) Apply(t *actor.Turn[Document]) error {
	var text strings.Builder
	for text.Len() < m.Bytes {
		text.WriteString(strings.Repeat(rand.Text(), 8))
	}
	t.State.Text = text.String()
	return nil
}

func main() { keelhaul.Main(actor.Define("document", actor.On[Rewrite]("rewrite"))) }
