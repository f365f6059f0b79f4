// Package gate stops a release that could not read what is stored, before it hosts anything.
//
// A [Record] has every schema that a cluster's releases were admitted with, by place. A release
// is judged against it by [values.Compare], and so by the very rules that it would read by:
//
//   - A new schema must be able to read all the recorded ones of its place, or the release is refused.
//   - A recorded schema is always admitted, with warnings, so that old nodes restart and a rollback works.
//
// No read depends on the record. Every value carries its schema, and waits if its reader would lose
// something of it. So a record that is lost, or wrongly pruned, costs a refusal at the deploy and never a value.
//
// Clients get JSON, which carries no schema. So the record also has each [ClientForm], and a release is refused if it and
// the clients of a recorded one would take what that JSON leaves out for different things.
//
// A [Gate] is one node's part in this. The same record, in a file, gives the same verdict without a cluster.
package gate

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/values"
)

// recordFormat changes if an earlier program could misjudge by a later record. It is part of the disk format, as is the JSON.
const recordFormat = 1

// LeavesVersion is the cluster version from which a cluster's record has [Entry.Leaves], [Entry.Meaning] and [Entry.Unmarked].
const LeavesVersion = 12

// Record is the schemas that releases were admitted with. Its methods leave it as it is.
type Record struct {
	Format int `json:"format"`
	// Swept says that the sweep of the values from before cluster version 11 has ended, or that there were
	// none. It is kept here as well as in the table so that a restored cluster knows it before anything is hosted.
	Swept   bool    `json:"swept"`
	Schemas []Entry `json:"schemas"` // by place, and then oldest first
	// Clients is in the same order. A cluster has none before [ClientsVersion].
	Clients []ClientForm `json:"clients,omitempty"`
	// Running has the [Entry.Name] of each schema that the node writes from which the record has come. No cluster keeps it.
	Running []string `json:"running,omitempty"`
}

// Entry is one schema of one place.
type Entry struct {
	Place Place `json:"place"`
	// ReadOnly marks the type of an earlier version of a state, in which the release wrote nothing.
	ReadOnly bool `json:"read_only,omitempty"`
	// Build is the first that was admitted with it. It is for people, as are Called and Fields, which only a file has.
	Called string `json:"name,omitempty"`
	Build  string `json:"build,omitempty"`
	Fields string `json:"fields,omitempty"`
	Schema []byte `json:"schema"`
	// Leaves has the types with methods that releases have had in it. Builds before [LeavesVersion] recorded none.
	Leaves values.LeafTypes `json:"leaves,omitempty"`
	// Meaning is set if a conversion of it leaves just the fields of an earlier schema.
	Meaning Meaning `json:"meaning,omitempty"`
	// Unmarked is [values.Codec.Unmarked] of the first release that ran at that version. It is empty for a schema that came later.
	Unmarked []string `json:"unmarked,omitzero"`
	// Readings is how workers have read its values: see readings.go.
	Readings map[string]string `json:"readings,omitempty"`
	// Hidden has each [app.Place.Hidden] that it has been written with: see hidden.go.
	Hidden [][]string `json:"hidden,omitempty"`

	// These are as in app.Place, and only in a [Release].
	codec       *values.Codec
	judge, fits func(value []byte) error
	readings    func(schema []byte) map[string]string
	hidden      []string
	// clients has the forms of a message that clients may send, and of its reply.
	clients []ClientForm
}

// Name is what an operator calls a schema: its place, and the start of its id.
func (e Entry) Name() string {
	id := values.ID(e.Schema)
	return string(e.Place) + "@" + hex.EncodeToString(id[:4])
}

func (e Entry) equals(other Entry) bool {
	return e.Place == other.Place && e.ReadOnly == other.ReadOnly && bytes.Equal(e.Schema, other.Schema)
}

// Parse reads a record. An empty text is that of a cluster in which no release has registered.
func Parse(text string) (r Record, _ error) {
	if text == "" {
		return r, nil
	} else if err := json.Unmarshal([]byte(text), &r); err != nil {
		return Record{}, fmt.Errorf("the record of schemas is not sound JSON: %w", err)
	} else if r.Format != recordFormat {
		return Record{}, fmt.Errorf("the record of schemas has format %d, and this program knows only %d", r.Format, recordFormat)
	}
	for _, e := range r.Schemas {
		if len(values.IDs(e.Schema)) == 0 {
			return Record{}, fmt.Errorf("the record has a damaged schema for %q", e.Place)
		}
	}
	return r, nil
}

// String is the record as a cluster keeps it.
func (r Record) String() string {
	r.Format, r.Running = recordFormat, nil
	text, _ := json.Marshal(r) // plain structs
	return string(text)
}

// File is the record as it is committed. Each schema is spelt out too, so that a review can see what changes.
func (r Record) File() []byte {
	r.Format, r.Schemas = recordFormat, append([]Entry{}, r.Schemas...)
	for i := range r.Schemas {
		r.Schemas[i].Called, r.Schemas[i].Fields = r.Schemas[i].Name(), values.Describe(r.Schemas[i].Schema)
	}
	r.Clients = slices.Clone(r.Clients)
	for i := range r.Clients {
		r.Clients[i].Called, r.Clients[i].Fields = r.Clients[i].Name(), r.Clients[i].String()
	}
	text, _ := json.MarshalIndent(r, "", "  ")
	return append(text, '\n')
}

// Lacks lists those of a release's schemas that are not recorded, or not with its types and facts.
func (r Record) Lacks(release Release) []Entry {
	return slices.DeleteFunc(slices.Clone(release), func(e Entry) bool {
		return slices.ContainsFunc(r.at(e.Place), func(recorded Entry) bool { return recorded.equals(e) && recorded.Leaves.Has(e.Leaves) }) &&
			!slices.ContainsFunc(r.at(e.Place), func(recorded Entry) bool { _, changed := r.informed(recorded, e); return changed })
	})
}

// Missing names the schemas that it [Record.Lacks], and the forms for clients.
func (r Record) Missing(release Release) (names []string) {
	for _, e := range r.Lacks(release) {
		names = append(names, e.Name())
	}
	for _, f := range r.lackedForms(release) {
		names = append(names, f.Name())
	}
	return names
}

// BuildOf returns the first build that had a schema or a form for clients, by its name, if the record has that.
func (r Record) BuildOf(name string) (build string, has bool) {
	if i := slices.IndexFunc(r.Schemas, func(e Entry) bool { return !e.ReadOnly && e.Name() == name }); i >= 0 {
		return r.Schemas[i].Build, true
	} else if i := slices.IndexFunc(r.Clients, func(f ClientForm) bool { return f.Name() == name }); i >= 0 {
		return r.Clients[i].Build, true
	}
	return "", false
}

// With is the record with a release's schemas in it. It judges nothing.
func (r Record) With(release Release) Record {
	r.Schemas = slices.Clone(r.Schemas)
	for _, e := range r.Lacks(release) {
		if i := slices.IndexFunc(r.Schemas, e.equals); i >= 0 {
			r.Schemas[i].Leaves = r.Schemas[i].Leaves.With(e.Leaves)
		} else {
			r.Schemas = append(r.Schemas, e)
		}
		for i, recorded := range r.Schemas {
			r.Schemas[i], _ = r.informed(recorded, e)
		}
	}
	slices.SortStableFunc(r.Schemas, func(a, b Entry) int { return strings.Compare(string(a.Place), string(b.Place)) })
	r.Clients = slices.Concat(r.Clients, r.lackedForms(release))
	slices.SortStableFunc(r.Clients, func(a, b ClientForm) int { return strings.Compare(string(a.Place), string(b.Place)) })
	return r
}

// Without is the record with no schema of that [Entry.Name], and no form of that [ClientForm.Name].
func (r Record) Without(name string) (Record, error) {
	if _, has := r.BuildOf(name); !has {
		return r, api.Errorf(api.CodeNotFound, "no recorded schema is called %.200q; a name is a place, an @ and 8 digits, as a refusal or `keelhaul schema list` gives it", name)
	}
	r.Schemas = slices.DeleteFunc(slices.Clone(r.Schemas), func(e Entry) bool { return !e.ReadOnly && e.Name() == name })
	r.Clients = slices.DeleteFunc(slices.Clone(r.Clients), func(f ClientForm) bool { return f.Name() == name })
	return r, nil
}

// at lists the entries of one place. A file may have been merged by hand, so it relies on no order.
func (r Record) at(p Place) (entries []Entry) {
	for _, e := range r.Schemas {
		if e.Place == p {
			entries = append(entries, e)
		}
	}
	return entries
}

// knows reports whether a schema has been admitted to its place, with no conversion that it now lacks.
// So to delete a Convert is a change, although the type stays the same. So is to retype a leaf, or to give an enum another zero.
// The old type of a Migrate is new whenever the state that it leads to is.
func (r Record) knows(release Release, own Entry) bool {
	if present, _ := release.state(own.Place); own.ReadOnly && !r.knows(release, present) {
		return false
	} else if slices.ContainsFunc(r.at(own.Place), func(e Entry) bool { return r.meaningMisfits(e, own) != nil }) {
		return false
	}
	forms := values.IDs(own.Schema)
	retypes := slices.ContainsFunc(r.at(own.Place), func(e Entry) bool { return r.leafMisfits(e, own) != nil }) // ids do not tell its forms apart
	return slices.ContainsFunc(r.at(own.Place), func(e Entry) bool {
		admitted := values.IDs(e.Schema)
		return admitted[0] == forms[0] && own.ReadOnly == e.ReadOnly && own.codec.HadLeaves(e.Leaves) && (!retypes || e.equals(own)) &&
			!slices.ContainsFunc(admitted, func(id [16]byte) bool { return !slices.Contains(forms, id) })
	})
}

// Knows reports whether all of a release's schemas have been admitted before. It then is again.
func (r Record) Knows(release Release) bool {
	return !slices.ContainsFunc(release, func(e Entry) bool { return !r.knows(release, e) }) && r.knowsForms(release)
}
