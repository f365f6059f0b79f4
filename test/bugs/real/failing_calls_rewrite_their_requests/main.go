//go:build ignore

// A desk hands documents to an outside service, which is down. It is silent until the file that $REFUSES names is there.
package main

import (
	"context"
	"errors"
	"os"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Desk struct{ Filed, Notes int }
type Document struct{ Text string }

const Registry actor.Service[Document, int] = "registry"

type File struct{ Text string }

func (m File) Apply(t *actor.Turn[Desk]) error {
	actor.Call(t, Registry, Document(m), Filed{})
	return nil
}

type Filed struct{}

func (Filed) Resume(t *actor.Turn[Desk], _ int, _ error) error {
	t.State.Filed++
	return nil
}

type Note struct{}

func (Note) Apply(t *actor.Turn[Desk]) error {
	t.State.Notes++
	return nil
}

func file(ctx context.Context, _ string, _ Document) (int, error) {
	if _, err := os.Stat(os.Getenv("REFUSES")); err == nil {
		return 0, errors.New("connection refused")
	}
	<-ctx.Done()
	return 0, ctx.Err()
}

func main() {
	keelhaul.App{
		Types: []actor.Definition{actor.Define("desk", actor.On[File]("file"), actor.OnAnswer[Filed]("filed"), actor.On[Note]("note"))},
		Setup: func(n *keelhaul.Node) error {
			n.Services = []actor.Provider{Registry.Provide(file, actor.Limits{})}
			return nil
		},
	}.Main()
}
