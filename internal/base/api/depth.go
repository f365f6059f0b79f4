package api

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

// TooDeep reports whether valid JSON nests more than [MaxBodyDepth] levels. Every
// decoder has a limit on depth, and a body just within it would be over it once it
// is part of a batch or a history.
func TooDeep(valid []byte) bool {
	if bytes.Count(valid, []byte("{"))+bytes.Count(valid, []byte("[")) <= MaxBodyDepth {
		return false
	}
	dec := jsontext.NewDecoder(bytes.NewBuffer(valid), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for dec.StackDepth() <= MaxBodyDepth {
		if _, err := dec.ReadToken(); err != nil {
			return false
		}
	}
	return true
}
