package api

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
)

// Values is the answer to GET /v1/values: a census of the stored values.
type Values struct {
	// Schemas has all that any value has ever been stored with.
	Schemas []StoredSchema `json:"schemas"`
	Counts  []ValueCount   `json:"counts"`
	// Exact says that every value was counted. Otherwise the counts are estimates from a sample, which may have missed what is rare.
	Exact bool `json:"exact"`
}

// StoredSchema is a schema, and the reference that stands for it.
type StoredSchema struct {
	Ref    Hex    `json:"ref"`
	Schema []byte `json:"schema"`
}

// ValueCount is how many values a place has of one schema.
type ValueCount struct {
	// Holder is an actor type or, for the place "request", a service. An answer on its way has no place.
	Holder string `json:"holder"`
	Place  string `json:"place"`
	// Ref is empty for values from before cluster version 11.
	Ref   Hex   `json:"ref,omitempty"`
	Count int64 `json:"count"`
	// Samples are given only for schemas that were asked for.
	Samples []Sample `json:"samples,omitempty"`
}

// Sample is a stored value, with its schema.
type Sample struct {
	Actor string `json:"actor"` // in whose rows it is
	Value []byte `json:"value"`
}

// A count has at most MaxSamples. A census takes no more once its samples have SamplesFull bytes, but for a count's first.
const MaxSamples, SamplesFull = 1000, 1 << 20

// SchemaRefBytes is the length of a schema's reference.
const SchemaRefBytes = 16

// MaxCensusSchemas is how many schemas one census can be asked about.
const MaxCensusSchemas = 64

// CountOf returns a count, which it adds if need be. It keeps none of its arguments' bytes.
func (v *Values) CountOf(holder, place string, ref Hex) *ValueCount {
	i := slices.IndexFunc(v.Counts, func(c ValueCount) bool { return c.Place == place && c.Holder == holder && bytes.Equal(c.Ref, ref) })
	if i < 0 {
		i, v.Counts = len(v.Counts), append(v.Counts, ValueCount{Holder: strings.Clone(holder), Place: strings.Clone(place), Ref: bytes.Clone(ref)})
	}
	return &v.Counts[i]
}

// Add takes in the census of other slices.
func (v *Values) Add(other Values) {
	v.Exact = v.Exact && other.Exact
	for _, s := range other.Schemas {
		if !slices.ContainsFunc(v.Schemas, func(known StoredSchema) bool { return bytes.Equal(known.Ref, s.Ref) }) {
			v.Schemas = append(v.Schemas, s)
		}
	}
	size := 0
	for _, c := range v.Counts {
		for _, s := range c.Samples {
			size += len(s.Value)
		}
	}
	for _, c := range other.Counts {
		sum := v.CountOf(c.Holder, c.Place, c.Ref)
		sum.Count += c.Count
		for _, s := range c.Samples {
			if len(sum.Samples) == 0 || len(sum.Samples) < MaxSamples && size < SamplesFull {
				sum.Samples, size = append(sum.Samples, s), size+len(s.Value)
			}
		}
	}
}

// Hex is bytes that JSON and URLs spell in hexadecimal.
type Hex []byte

// MarshalText implements [encoding.TextMarshaler].
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// Leftover is a value from before cluster version 11 that the sweep has not rewritten.
type Leftover struct {
	Actor string `json:"actor"` // type/key
	What  string `json:"what"`
	Cause string `json:"cause"`
	// Waits says that the sweep does not end before this value has been tried again, or has gone. Otherwise the program cannot read it.
	Waits bool `json:"waits,omitempty"`
}

// Leftovers is a page of GET /v1/values/old.
type Leftovers struct {
	Values []Leftover `json:"values"`
	// Next is the "after" of the next page. It is empty on the last.
	Next string `json:"next,omitempty"`
}

// SweepReport is how far the sweep of old values has come in the shards that a node hosts.
type SweepReport struct {
	SlicesLeft int64 `json:"slices_left,omitempty"` // of 16,384 in all
	Unreadable int64 `json:"unreadable,omitempty"`
	Waiting    int64 `json:"waiting,omitempty"`
}

// Sweep sums up the nodes' reports.
func (v *Vitals) Sweep() (sum SweepReport) {
	for _, r := range v.Reports {
		sum.SlicesLeft, sum.Unreadable, sum.Waiting = sum.SlicesLeft+r.Sweep.SlicesLeft, sum.Unreadable+r.Sweep.Unreadable, sum.Waiting+r.Sweep.Waiting
	}
	return sum
}
