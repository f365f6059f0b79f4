package clientjson

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/values"
)

// DecodeKnown is [DecodeAnyForm] for a message that ignores what it does not know. It takes out the members that have no field, and the
// nulls that their fields cannot hold. What is left must fit as any other body does. A type with an unmarshaler gets all of its part, and may pass over what it likes.
func DecodeKnown(data []byte, into any, earlier []values.Conversion) error {
	present := *targetOf(into)
	present.lenient = true
	forms := []*node{present.root}
	for _, c := range earlier {
		forms = append(forms, schemaOf(c.From).root)
	}
	known, _, err := prune(data, forms)
	if err != nil {
		return err
	} else if len(earlier) == 0 {
		return present.decode(known, into, request)
	}
	err = DecodeAnyForm(known, into, earlier)
	unknown, mixed := errors.AsType[*UnknownField](err)
	if !mixed {
		return err
	}
	// A sender may give a field under its old name and its new one. If the present type has a gap, an old field may be what belongs there.
	if known, complete, _ := prune(data, forms[:1]); complete {
		return present.decode(known, into, request)
	}
	return fmt.Errorf("it mixes the fields of several forms that the message has had, such as %.64q: send those of one, or all of the present one", unknown.Name)
}

// pruning copies of some JSON what any of several types has a place for.
type pruning struct {
	dec    *jsontext.Decoder
	out    []byte
	gapped bool // some object has no value, or may have none, for a field of the first type
}

func prune(data []byte, forms []*node) (known []byte, complete bool, err error) {
	p := pruning{dec: jsontext.NewDecoder(bytes.NewBuffer(data), syntaxOnly...), out: make([]byte, 0, min(len(data), 512))}
	err = p.value(forms)
	return p.out, !p.gapped, err
}

// value copies the next value. One that is of the wrong kind is kept whole, for the decoder to refuse.
func (p *pruning) value(forms []*node) error {
	next, fitting := p.dec.PeekKind(), []*node(nil)
	for _, n := range forms {
		for n.form == structural && n.typ.Kind() == reflect.Pointer {
			n = n.elem
		}
		switch kind := n.typ.Kind(); {
		case n.form != structural || n.unmarshals || kind == reflect.Interface:
			p.gapped = p.gapped || n.unmarshals && n.typ != rawType && (next == '{' || next == '[')
			return p.whole()
		case next == '{' && (kind == reflect.Struct || kind == reflect.Map), next == '[' && (kind == reflect.Slice || kind == reflect.Array):
			fitting = append(fitting, n)
		}
	}
	switch {
	case len(fitting) == 0:
		return p.whole()
	case next == '{':
		return p.object(fitting)
	}
	for i, n := range fitting {
		fitting[i] = n.elem
	}
	return p.each('[', ']', func() error { return p.item(fitting) })
}

func (p *pruning) whole() error {
	value, err := p.dec.ReadValue()
	p.out = append(p.out, value...)
	return err
}

func (p *pruning) item(forms []*node) error {
	err := p.value(forms)
	p.out = append(p.out, ',')
	return err
}

// each copies an object or an array, of which visit writes each item that it keeps with a comma after it.
func (p *pruning) each(open, end byte, visit func() error) error {
	_, err := p.dec.ReadToken()
	for p.out = append(p.out, open); err == nil && byte(p.dec.PeekKind()) != end; {
		err = visit()
	}
	if p.out = append(bytes.TrimSuffix(p.out, []byte(",")), end); err == nil {
		_, err = p.dec.ReadToken()
	}
	return err
}

func (p *pruning) object(forms []*node) error {
	// A name in another case stands for a field only if the object lacks the field's own.
	type namesake struct {
		field      *field
		start, end int // in p.out
	}
	var (
		exact     []*field
		namesakes []namesake
		within    []*node
	)
	err := p.each('{', '}', func() error {
		quoted, err := p.dec.ReadValue()
		if err != nil {
			return err
		}
		name, start := unquoteName(quoted), len(p.out)
		var folded *field
		within = within[:0]
		for _, n := range forms {
			if n.typ.Kind() == reflect.Map {
				within = append(within, n.elem)
			} else if f := n.byName[string(name)]; f != nil {
				if within = append(within, f.node); !slices.Contains(exact, f) {
					exact = append(exact, f)
				}
			}
		}
		if len(within) == 0 {
			for _, n := range forms {
				if f := n.folded(string(name)); f != nil {
					within, folded = append(within, f.node), f
				}
			}
		}
		p.out = append(append(p.out, quoted...), ':')
		if len(within) == 0 || p.dec.PeekKind() == 'n' && slices.ContainsFunc(within, (*node).lacksNull) {
			p.out, p.gapped = p.out[:start], p.gapped || len(within) > 0
			err = p.dec.SkipValue()
		} else {
			err = p.item(within)
		}
		if folded != nil {
			namesakes = append(namesakes, namesake{folded, start, len(p.out)})
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, f := range forms[0].fields {
		p.gapped = p.gapped || !slices.Contains(exact, f) && !slices.ContainsFunc(namesakes, func(n namesake) bool { return n.field == f })
	}
	if namesakes = slices.DeleteFunc(namesakes, func(n namesake) bool { return n.start == n.end || !slices.Contains(exact, n.field) }); len(namesakes) > 0 {
		p.out[len(p.out)-1] = ','
		kept, from := p.out[:namesakes[0].start], namesakes[0].start
		for _, n := range namesakes {
			kept, from = append(kept, p.out[from:n.start]...), n.end
		}
		p.out = append(bytes.TrimSuffix(append(kept, p.out[from:]...), []byte(",")), '}')
	}
	return nil
}

// lacksNull reports whether a type has no value for null.
func (n *node) lacksNull() bool {
	return !nullable(n.typ) && !(n.unmarshals && n.readsNull())
}
