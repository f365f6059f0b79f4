package golden

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/worker/shape"
)

// workerSchema has every kind of field that a worker may declare.
const workerSchema = `{"type": "object", "required": ["id", "port"], "properties": {
	"id": {"type": "integer"},
	"note": {"type": "string", "default": ""},
	"rate": {"type": "number", "default": 2.5},
	"paid": {"type": "boolean", "default": true},
	"status": {"type": "string", "enum": ["open", "held"], "default": "open"},
	"tags": {"type": "array", "items": {"type": "string"}, "default": []},
	"fees": {"type": "object", "additionalProperties": {"type": "integer"}, "default": {}},
	"due": {"anyOf": [{"type": "string", "format": "date-time"}, {"type": "null"}], "default": null},
	"port": {"type": "object", "required": ["code"], "properties": {"code": {"type": "string"}}},
	"extra": {"default": null},
	"fax": {"x-dropped": true}}}`

var workerValues = []string{
	`{"id": 0, "port": {"code": ""}}`,
	`{"id": -9007199254740993, "note": "é", "rate": 0, "paid": false, "status": "held", "tags": ["a", ""],
		"fees": {"b": 2, "a": 0}, "due": "2030-01-02T03:04:05Z", "port": {"code": "NLRTM"}, "extra": {"x": [1]}}`,
}

// The node stores a worker's values as Go types, which it makes from their schemas. Each file has values as that
// version stored them, each with the digest by which a repeat is known, and the JSON that a worker must get of it.
func TestGoldenWorkerValues(t *testing.T) {
	s, err := shape.Parse([]byte(workerSchema), "it")
	must(t, err)
	codec, err := values.For(s.Type)
	must(t, err)
	outline, err := values.OutlineOf(codec.Schema())
	must(t, err)
	describe := func(stored []byte) string {
		value := reflect.New(s.Type).Interface()
		must(t, codec.Decode(stored, 0, value))
		digest, err := codec.Digest(value)
		must(t, err)
		text, err := s.Append(nil, value, outline)
		must(t, err)
		return fmt.Sprintf("%x %x %s\n", stored, digest, text)
	}

	var written string
	for _, text := range workerValues {
		value, err := s.Decode([]byte(text), shape.Client)
		must(t, err)
		stored, err := codec.Encode(nil, value)
		must(t, err)
		written += describe(stored)
	}
	current := fmt.Sprintf("testdata/workers-v%d.txt", journal.Version)
	Same(t, current, written, string(Keep(t, current, func() []byte { return []byte(written) })))

	for path, kept := range versions(t, "testdata/workers-v*.txt") {
		for line := range strings.Lines(string(kept)) {
			stored, err := hex.DecodeString(strings.Fields(line)[0])
			must(t, err)
			Same(t, path, describe(stored), line)
		}
	}
}
