package values

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// An author may tag a field of a state `store:",carry"`. A release that lacks the field then reads the state all the same,
// and writes the field's bytes back after its own. That value's schema is the release's own, with the field added as the
// writer had it. So the next reader, of any release, sees an ordinary value, and resolves it by the ordinary table.
//
// The mark is a [Dropped] field beside the marked one, under a name that no tag can give. That needs no new
// format: a release from before marks passes over it, and waits for the marked field as for any other.

// carryMark and a field's name are the name of its mark.
const carryMark = "carry,"

func markOf(name string) field {
	dropped := &node{kind: kindDropped, layout: layout{typ: reflect.TypeFor[Dropped]()}}
	dropped.leafType, dropped.rejectsZero = dropped.findLeafType, dropped.findRejectsZero
	return field{node: dropped, name: carryMark + name, omits: true, hidden: true}
}

func (n *node) marks(name string) bool { return n.find(carryMark+name) >= 0 }

// Marked lists the fields of a schema that another release may carry, or that its writer has carried.
func Marked(stored []byte) (names []string) {
	if s, err := parseSchema(stored); err == nil {
		for _, f := range s.forms[0].fields {
			if s.forms[0].marks(f.name) {
				names = append(names, f.name)
			}
		}
	}
	return names
}

// liesWithinItself is true of a recursive type. Its inner values have the marked fields too, and no place to carry them.
func (n *node) liesWithinItself() bool {
	return slices.ContainsFunc(n.all(), func(within *node) bool { return slices.Contains(within.children(), n) })
}

// Carry has the codec of a state's present type carry the marked fields that it lacks. It must be called before
// any other method. The old type of a Migrate must not carry, since its value is never written back.
func (c *Codec) Carry() { c.carries = c.forms[0].kind == kindStruct && c.forms[0].kinds == nil }

// Carries reports whether the codec reads a value in spite of a misfit. The codec may be nil.
func (c *Codec) Carries(m Misfit) bool { return c != nil && c.carries && m.Marked }

// HasCargo reports whether a stored value has a field set that the codec only carries. A damaged one has none.
func (c *Codec) HasCargo(data []byte) bool {
	r, v, err := c.readingOf(data)
	if err != nil || r.carrier == nil {
		return false
	}
	defer catch(&err)
	return r.carrier.take(fieldsOf(v)).carrier != nil
}

// carrier rewrites the values of one writer that has marked fields which the reader lacks.
type carrier struct {
	writer  *node
	carried []int  // those fields
	own     *node  // the reader
	joint   *node  // the reader's fields, then the carried ones, and then their marks
	schema  []byte // of that
}

// newCarrier returns nil if there is nothing to carry.
func newCarrier(writer, own *node) *carrier {
	c := &carrier{writer: writer, own: own, joint: &node{kind: kindStruct, fields: slices.Clone(own.fields)}}
	for i, f := range writer.fields {
		if writer.marks(f.name) && own.find(f.name) < 0 {
			c.carried, c.joint.fields = append(c.carried, i), append(c.joint.fields, f)
		}
	}
	if c.carried == nil {
		return nil
	}
	for _, i := range c.carried {
		c.joint.fields = append(c.joint.fields, markOf(writer.fields[i].name))
	}
	c.schema = schema{forms: []form{{c.joint, c.joint.bytes()}}}.bytes()
	return c
}

// cargo is the carried fields of one value.
type cargo struct {
	*carrier
	fields [][]byte // beside carried; nil for one that was left out
}

// take returns no cargo if all the carried fields were left out. The value then becomes wholly the reader's.
func (c *carrier) take(fields []byte) cargo {
	d, taken := decoder{b: fields}, cargo{fields: make([][]byte, len(c.carried))}
	present := d.bitmap(c.writer)
	for i, f := range c.writer.fields {
		if !present.has(i) {
			continue
		}
		from := d.at
		d.skip(f.node)
		if at := slices.Index(c.carried, i); at >= 0 {
			taken.carrier, taken.fields[at] = c, fields[from:d.at]
		}
	}
	return taken
}

// frame is the stored form of the reader's fields, with the cargo.
func (c cargo) frame(own []byte) []byte {
	if len(c.schema) > limits.Schema {
		panic(failure{fmt.Errorf("with the fields that it carries, its schema is over the limit of %d bytes", limits.Schema)})
	}
	present := make([]byte, bitmapSize(c.joint))
	copy(present, own[:bitmapSize(c.own)])
	for i, stored := range c.fields {
		if bit := len(c.own.fields) + i; stored != nil {
			present[bit>>3] |= 1 << (bit & 7)
		}
	}
	return frame(nil, slices.Concat(present, own[bitmapSize(c.own):], bytes.Join(c.fields, nil)), c.schema)
}

// withCargo adds a value's carried fields, if it has any, to its notes.
func (r *Reuse) withCargo(c *carrier, fields []byte) *Reuse {
	taken := c.take(fields)
	if taken.carrier == nil {
		return r
	} else if r == nil {
		r = reuses.Get().(*Reuse)
	}
	r.cargo = taken
	return r
}

// unknown is the rule for a writer's field that the reader lacks.
func (x *resolver) unknown(f field, path string, marked bool) op {
	x.note(true, path, "is not in this release: to discard it, keep it as actor.Dropped")
	noted := &x.misfits[len(x.misfits)-1]
	noted.Unknown, noted.Marked = true, marked
	lost := *noted
	return func(d *decoder, _ unsafe.Pointer) {
		if !d.skipLosesNothing(f.node) && !(marked && d.carries) {
			lost.raise()
		}
	}
}
