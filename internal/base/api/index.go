package api

import (
	"encoding/json"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// IndexPage is a page of the actors that a query has found, in the order of their values. It may be short, or empty, without being the last.
type IndexPage struct {
	Actors []IndexedActor `json:"actors"`
	// Cursor asks for the next page. It is empty on the last.
	Cursor string `json:"cursor,omitempty"`
}

// IndexedActor is an actor's key, the position of its latest turn, and the value that this left it with.
type IndexedActor struct {
	Key      string         `json:"key"`
	Position ident.Position `json:"position"`
	// Value is left out if the query was for that one value, if it is a text of over 256 bytes, and if JSON cannot say it.
	Value json.RawMessage `json:"value,omitempty"`
}

// IndexCount is how many actors a query has found.
type IndexCount struct {
	Count int64 `json:"count"`
}

// IndexList is the indexes that a node's program declares for a type.
type IndexList struct {
	Indexes []IndexStatus `json:"indexes"`
}

// IndexStatus says whether an index can be queried just now.
type IndexStatus struct {
	Name    string `json:"name"`
	Version uint32 `json:"version"`
	Kind    string `json:"kind"`
	Ready   bool   `json:"ready"`
	Detail  string `json:"detail,omitempty"` // why not
}
