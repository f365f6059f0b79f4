package members

import (
	"bytes"
	"cmp"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// none is the index of a part that an outline lacks.
const none = -1

// walker goes through JSON beside the outlines of its reader and its writer.
// It enters no part for which either has a MarshalJSON, since the members there need not be the fields.
type walker struct {
	dec            *jsontext.Decoder
	reader, writer Outline
	entered        map[gap]bool

	surplus, absent bool
	hollow          bool   // it has a null, or an empty list or map, in the place of some part
	foreign         bool   // some member is not the writer's either
	moved           string // an absent field that the writer lacks
	vacated         string // such a field behind a nil pointer, or in an empty list or map
	omitted         string // an absent enum
	renumbered      string // one whose 0 is another value for the writer
}

func walk(data []byte, reader, writer Outline) *walker {
	w := &walker{dec: jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)), reader: reader, writer: writer}
	_ = w.value(0, 0) // the JSON has been decoded, so its syntax is sound
	return w
}

func (w *walker) value(i, j int) error {
	mine, theirs := w.reader.part(i), w.writer.part(j)
	if mine.marshals() || theirs.marshals() {
		return w.dec.SkipValue()
	}
	open := w.dec.PeekKind()
	if open == 'n' && (mine.Members != nil || mine.Elem != nil) {
		w.hollow = true
		w.enter(gap{mine: i, theirs: j, vacant: true})
	}
	if open != '{' && open != '[' || mine.Members == nil && mine.Elem == nil && theirs.Members == nil && theirs.Elem == nil {
		return w.dec.SkipValue()
	} else if _, err := w.dec.ReadToken(); err != nil {
		return err
	}
	var given map[string]bool
	if mine.Members != nil {
		given = make(map[string]bool, len(mine.Members))
	}
	empty := true
	for next := w.dec.PeekKind(); next != '}' && next != ']'; next = w.dec.PeekKind() {
		name := ""
		empty = false
		if open == '{' {
			token, err := w.dec.ReadToken()
			if err != nil {
				return err
			}
			name = strings.ToLower(token.String())
		}
		myPart, known := mine.within(name)
		theirPart, written := theirs.within(name)
		if given != nil && known {
			given[name] = true
		}
		w.surplus = w.surplus || !known
		w.foreign = w.foreign || !written && (!known || given == nil)
		if err := w.value(myPart, theirPart); err != nil {
			return err
		}
	}
	if empty && mine.Elem != nil {
		w.hollow = true
		w.enter(gap{mine: i, theirs: j, vacant: true})
	}
	w.lacks(mine, theirs, given, gap{})
	_, err := w.dec.ReadToken()
	return err
}

// gap is a place of which the JSON has nothing. All the fields within it are absent too.
type gap struct {
	mine, theirs int
	name         string // of the nearest field
	vacant       bool   // the reader has a nil pointer, or an empty list or map, on the way to it
}

// lacks notes those of a struct's fields that were not given.
func (w *walker) lacks(mine, theirs Part, given map[string]bool, at gap) {
	for name, i := range mine.Members {
		if given[name] || w.reader.part(i).Dropped {
			continue
		}
		w.absent = w.absent || !at.vacant
		tag := mine.tags[name]
		switch j, written := theirs.within(name); {
		case written && !w.writer.part(j).Dropped:
			w.enter(gap{i, j, name, at.vacant || tag.pointer || tag.embedded && !tag.omits})
		case at.vacant:
			least(&w.vacated, name)
		default:
			least(&w.moved, name)
		}
	}
}

// enter compares what the two types have within a gap.
func (w *walker) enter(at gap) {
	if w.writer.part(at.theirs).isBlank() || w.entered[at] {
		return
	} else if w.entered == nil {
		w.entered = map[gap]bool{}
	}
	w.entered[at] = true
	mine, theirs := w.reader.part(at.mine), w.writer.part(at.theirs)
	if !at.vacant && mine.Zero != nil {
		least(&w.omitted, at.name)
	}
	if !at.vacant && mine.renumbers(theirs) {
		least(&w.renumbered, at.name)
	}
	if mine.marshals() || theirs.marshals() {
		return
	} else if mine.Elem != nil && theirs.Elem != nil {
		at.mine, at.theirs, at.vacant = *mine.Elem, *theirs.Elem, at.vacant || !mine.isArray()
		w.enter(at)
	} else {
		w.lacks(mine, theirs, nil, at)
	}
}

// least keeps errors the same whatever the order of a map.
func least(kept *string, name string) { *kept = min(cmp.Or(*kept, name), name) }

func (p Part) isArray() bool { return p.typ != nil && p.typ.Kind() == reflect.Array }

func (p Part) isBlank() bool {
	return p.Members == nil && p.Elem == nil && len(p.Fields) == 0 && p.Zero == nil
}

// within is the index of the part for a member or an element. It reports false only for a name that a struct lacks.
func (p Part) within(name string) (int, bool) {
	if p.Elem != nil {
		return *p.Elem, true
	} else if i, has := p.Members[name]; has {
		return i, true
	}
	return none, p.Members == nil
}
