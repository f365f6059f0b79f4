package bulk

import (
	"encoding/base64"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Parts is how many stretches of a list are read at once. One reader would mostly wait, with one host at work.
const Parts = 8

const partSlices = ident.Slices / Parts

// Place is how far an export has come.
type Place struct {
	View   string        `json:"view"` // stands for all that decides which actors there are to see
	Type   string        `json:"type"`
	After  [Parts]string `json:"after"` // the cursor of each part's next page, or empty once it has none
	Actors int64         `json:"actors"`
}

// Start is the place where an export begins. All parts have one scope, even those that have yet to read a page.
func Start(actorType string, scope api.Scope) Place {
	p := Place{View: string(scope), Type: actorType}
	for part := range p.After {
		p.After[part] = scope.Bind(base64.RawURLEncoding.EncodeToString(journal.CursorAt(ident.Slice(part * partSlices))))
	}
	return p
}

// CursorOf begins a list at an actor.
func CursorOf(a ident.Actor, scope api.Scope) string {
	return scope.Bind(base64.RawURLEncoding.EncodeToString(journal.CursorOf(a)))
}

// Share is how much lies behind a place. Lists are in the order of a hash, so actors are spread evenly.
func (p Place) Share() float64 {
	passed := 0
	for part, after := range p.After {
		passed += min(int(sliceOf(after))-part*partSlices, partSlices)
	}
	return float64(passed) / ident.Slices
}

// PartOf is the part that has an actor.
func PartOf(a ident.Actor) int { return int(a.Slice()) / partSlices }

// PartAt is the part that a cursor is in, or [Parts] at the end of the list.
func PartAt(after string) int { return int(sliceOf(after)) / partSlices }

func sliceOf(after string) ident.Slice {
	cursor, _ := base64.RawURLEncoding.DecodeString(api.PlaceOf(after)) // a node has given it
	return journal.Cursor(cursor).Slice()
}
