package members

import (
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Path is the route at which a node gives its [Program].
const Path = "/v1/outlines"

// Program has the outlines of all that a program's answers hold.
type Program struct {
	Outlines map[string]Outline `json:"outlines"` // by [State], [Reply] and [Item]
	// Gated says that the gate on deploys admits no later release in which what these replies omit has another meaning.
	Gated bool `json:"gated,omitempty"`
	// Host is given if the request has a "slice". All the rest is then of that slice's host too.
	Host Tenure `json:"host,omitzero"`
}

// Tenure says which replies a host's outlines hold for: those that these slices have given under its token.
type Tenure struct {
	Slices ident.Range `json:"slices"`
	Token  ident.Token `json:"token"`
	// GatedFrom, unless zero, extends that back to this token, for what replies omit.
	// Nothing says which release wrote an earlier one.
	GatedFrom ident.Token `json:"gated_from,omitempty"`
	// Disputed says that the host's replies have another 0 in an enum than a recorded form.
	Disputed bool `json:"disputed,omitempty"`
}

// State names the outline of an actor type's state.
func State(actorType string) string { return actorType + "/state" }

// Reply names the outline of a question's reply.
func Reply(actorType, message string) string { return actorType + "/reply/" + message }

// Item names the outline of a collection's values.
func Item(actorType, collection string) string { return actorType + "/item/" + collection }

// OfProgram describes these actor types.
func OfProgram(types app.Registry) Program {
	p := Program{Outlines: map[string]Outline{}}
	for _, t := range types {
		p.Outlines[State(t.Name)] = Of(t.State)
		for name, value := range t.Collections {
			p.Outlines[Item(t.Name, name)] = Of(value)
		}
		for name, h := range t.Handlers {
			if h.Reply != nil {
				p.Outlines[Reply(t.Name, name)] = Of(h.Reply)
			}
		}
	}
	return p
}
