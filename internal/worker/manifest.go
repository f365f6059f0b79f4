package worker

import (
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Schema is a JSON Schema, which package shape reads.
type Schema = jsontext.Value

// Manifest is a worker's program. Steps name types, handlers and services by their places in its lists.
// Handlers are counted through all the types.
type Manifest struct {
	Types    []Type    `json:"types"`
	Services []Service `json:"services"`
	// Stubs are the messages that it declares without handling them, so that they are checked at the start.
	Stubs []Stub `json:"stubs"`
}

// Type is an actor type.
type Type struct {
	Name string `json:"name"`
	// States has the state of each version, from 1. The last is the present one.
	States      []Schema     `json:"states"`
	Feed        bool         `json:"feed"`
	Handlers    []Handler    `json:"handlers"`
	Collections []Collection `json:"collections"`
	Indexes     []Index      `json:"indexes"`
}

// Handler is one of a type's messages. A question has a Reply, and a sequel a Result.
type Handler struct {
	Name     string `json:"name"`
	Message  Schema `json:"message"`
	Reply    Schema `json:"reply,omitzero"`
	Result   Schema `json:"result,omitzero"`
	Internal bool   `json:"internal"`
	ForgetID bool   `json:"forget_id"`
}

// Collection is one that a type holds.
type Collection struct {
	Name  string `json:"name"`
	Value Schema `json:"value"`
}

// Index is one of a type's. Its Kind is an [app.IndexKind].
type Index struct {
	Name    string `json:"name"`
	Version uint32 `json:"version"`
	Kind    string `json:"kind"`
}

// Service is one that the worker provides. Zero stands for a limit's default.
type Service struct {
	Name        string `json:"name"`
	Request     Schema `json:"request"`
	Reply       Schema `json:"reply"`
	Concurrency int    `json:"concurrency"`
	TimeoutUs   int64  `json:"timeout_us"`
}

// Stub is a message as its sender sees it.
type Stub struct {
	Type    string `json:"type"`
	Name    string `json:"name"`
	Message Schema `json:"message"`
	Reply   Schema `json:"reply,omitzero"`
}

// ParseManifest refuses whatever it does not know, since a later library may mean something by it.
func ParseManifest(text []byte) (m Manifest, _ error) {
	if err := json.Unmarshal(text, &m, json.RejectUnknownMembers(true)); err != nil {
		return m, fmt.Errorf(
			"cannot read the worker's manifest; install its library and the node from one release: %w",
			err,
		)
	}
	return m, nil
}
