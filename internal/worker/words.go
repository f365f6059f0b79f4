package worker

import "strings"

// Reword puts the advice of the codec and the gate, which is written for Go, in the terms of a worker's library.
func Reword(text string) string { return rewording.Replace(text) }

var rewording = strings.NewReplacer(
	"keep the old type, and give it to actor.Migrate for a state or to actor.Convert for all else",
	"keep a state's old model and declare a migration from it; a changed message or collection needs a new name",
	"was a pointer, and may be nil: keep the pointer, or convert",
	"could be null, or had a default other than zero or empty: keep it so, or convert",
	"keep every actor.Migrate", "keep every migration",
	"keep it as actor.Dropped", "keep it with the type Dropped",
	"mark it actor.Internal", "mark it internal",
	"move what grows into an actor.Collection", "move what grows into a collection",
	"json.RawMessage", "any JSON",
)
