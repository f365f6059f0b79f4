package schema

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"reflect"
	"strings"
	"time"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/limits"
)

// A binary form says nothing of itself, so a release that has changed it may read the old bytes as
// another value, without an error. So the form is stored with a digest of each of the state's
// fields, and whoever reads it must come to the same. From folder format 3, a binary state is:
//
//	form | for each field: checksum of its name (4), digest (4) | number of fields (2) | digestMagic
//
// How a digest is made is part of the disk format. It depends on names and values, and not on Go
// types, and zeros add nothing to it. So fields may be added, and integers widened.
const digestMagic = "\xffkh\xfedig\x01"

// part is one of a state's fields, or all of a state that is no struct.
type part struct {
	name    string
	value   reflect.Value
	ignored bool // it is tagged "-", or [Dropped]
}

func checksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) }

// partsOf lists a struct's fields, with those of the structs that it embeds. The unexported
// fields of other packages are left out, since a new version of a library may change them.
func partsOf(v reflect.Value, pkg string) (parts []part) {
	if v.Kind() != reflect.Struct || v.Type().ConvertibleTo(timeType) {
		return []part{{value: v}}
	}
	for i := range v.NumField() {
		f := v.Type().Field(i)
		tag, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		switch {
		case f.Name == "_" || !f.IsExported() && f.PkgPath != pkg:
		case tag == "-":
			parts = append(parts, part{name: f.Name, ignored: true})
		case f.Anonymous && tag == "" && f.Type.Kind() == reflect.Struct && equalityOf(f.Type) == nil:
			parts = append(parts, partsOf(exposed(v.Field(i)), pkg)...)
		default:
			parts = append(parts, part{cmp.Or(tag, f.Name), exposed(v.Field(i)), f.Type == droppedType})
		}
	}
	return parts
}

// digester walks a value.
type digester struct {
	pkg    string // the state's
	budget int
	// unsure says that the digest might change though the stored form does not.
	unsure bool
	// visited has the pointers, slices and maps of the value. The second of two values must share none, or it is not made from the form alone.
	visited map[unsafe.Pointer]bool
	second  bool
}

const maxDigestDepth = 1000 // beyond which there is probably a cycle

func mix(a, b uint64) uint64 {
	x := (a ^ 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>31 ^ b) * 0x94d049bb133111eb
	return x ^ x>>29
}

// under is the digest of a value at a name, index or key.
func under(place, digest uint64) uint64 {
	if digest == 0 {
		return 0
	}
	return mix(place, digest)
}

func digestOfBytes(data []byte) uint64 {
	return uint64(len(data))<<32 | uint64(checksum(data))
}

// digest takes an addressable value.
func (d *digester) digest(v reflect.Value, depth int) (sum uint64) {
	if d.budget--; d.budget < 0 || depth > maxDigestDepth {
		d.unsure, d.budget = true, 0
		return 0
	}
	kind := v.Kind()
	if (kind == reflect.Slice || kind == reflect.Map) && v.Len() > 0 || kind == reflect.Pointer && !v.IsNil() && v.Type().Elem().Size() > 0 {
		d.visit(v)
	}
	switch {
	case kind == reflect.Struct && v.Type().ConvertibleTo(timeType):
		if t := v.Convert(timeType).Interface().(time.Time); !t.IsZero() {
			return mix(uint64(t.Unix()), uint64(t.Nanosecond()))
		}
	case kind == reflect.Bool && v.Bool():
		sum = 1
	case v.CanInt():
		sum = uint64(v.Int())
	case v.CanUint():
		sum = v.Uint()
	case v.CanFloat() && v.Float() != 0 && !math.IsNaN(v.Float()):
		sum = math.Float64bits(v.Float())
	case kind == reflect.String:
		sum = digestOfBytes([]byte(v.String()))
	case (kind == reflect.Slice || kind == reflect.Array) && v.Type().Elem().Kind() == reflect.Uint8:
		if kind == reflect.Slice || !v.IsZero() {
			sum = digestOfBytes(v.Bytes())
		}
	case kind == reflect.Slice || kind == reflect.Array:
		if kind == reflect.Slice {
			sum = uint64(v.Len())
		}
		for i := range v.Len() {
			sum += under(uint64(i), d.digest(v.Index(i), depth+1))
		}
	case kind == reflect.Map:
		for key, value := range v.Seq2() {
			sum += mix(d.digest(withAddress(key), depth+1), d.digest(withAddress(value), depth+1))
		}
	case kind == reflect.Pointer && !v.IsNil() && guarded(v.Type()):
		d.unsure = true
	case (kind == reflect.Pointer || kind == reflect.Interface) && !v.IsNil():
		sum = cmp.Or(d.digest(withAddress(v.Elem()), depth+1), math.MaxUint32+1) // a pointer to zero is not nil
	case kind == reflect.Struct:
		for _, p := range partsOf(v, d.pkg) {
			if !p.ignored {
				sum += under(uint64(checksum([]byte(p.name))), d.digest(p.value, depth+1))
			}
		}
	}
	d.unsure = d.unsure || sum != 0 && equalityOf(v.Type()) != nil // its Equal may ignore what is not kept
	return sum
}

func (d *digester) visit(v reflect.Value) {
	if d.second {
		d.unsure = d.unsure || d.visited[v.UnsafePointer()]
	} else if d.visited != nil {
		d.visited[v.UnsafePointer()] = true
	}
}

func (d *digester) of(p part) uint32 {
	d.budget = limits.Output
	if sum := d.digest(p.value, 0); sum != 0 {
		return uint32(mix(sum, 0)) | 1
	}
	return 0
}

// withDigests appends to a form the digests of the value that it was made from, and that it has been read back as.
// A field that might be read as something else later, by the very same code, gets none.
func withDigests(form []byte, was, is reflect.Value) []byte {
	pkg, count := was.Type().PkgPath(), 0
	if equalityOf(was.Type()) == nil {
		back := partsOf(is, pkg)
		for i, p := range partsOf(was, pkg) {
			if p.ignored {
				continue
			}
			d := digester{pkg: pkg, visited: map[unsafe.Pointer]bool{}}
			digest := d.of(p)
			if d.second = true; d.of(back[i]) == digest && !d.unsure && count < math.MaxUint16 {
				form = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(form, checksum([]byte(p.name))), digest)
				count++
			}
		}
	}
	return append(binary.BigEndian.AppendUint16(form, uint16(count)), digestMagic...)
}

// cutDigests undoes [withDigests]. State that was stored before there were digests has none.
func cutDigests(data []byte) (form, digests []byte) {
	rest, found := bytes.CutSuffix(data, []byte(digestMagic))
	if end := len(rest) - 2; found && end >= 0 {
		if start := end - 8*int(binary.BigEndian.Uint16(rest[end:])); start >= 0 {
			return rest[:start], rest[start:end]
		}
	}
	return data, nil
}

// checkDigests reports a field that has not been read as it was stored.
func checkDigests(state any, form, digests []byte) error {
	v := reflect.ValueOf(state).Elem()
	d := digester{pkg: v.Type().PkgPath()}
	parts := partsOf(v, d.pkg)
	for ; len(digests) > 0; digests = digests[8:] {
		name, want := binary.BigEndian.Uint32(digests), binary.BigEndian.Uint32(digests[4:])
		found, wrong := false, -1
		for i, p := range parts { // an embedded struct may have a field of the same name
			if checksum([]byte(p.name)) != name {
				continue
			} else if found = p.ignored || d.of(p) == want || derivedPart(v.Type(), form, i); found {
				break
			}
			wrong = i
		}
		switch {
		case found:
		case wrong >= 0:
			return fmt.Errorf("UnmarshalBinary reads the field %q of %v as another value than was stored, as if the binary form had changed", parts[wrong].name, v.Type())
		case want != 0:
			return fmt.Errorf("%v has no place for a field that was stored in its binary form: either it was renamed or removed, or a later release has added it", v.Type())
		}
	}
	return nil
}

// derivedPart reports whether a field has no part in the form, which the type still writes as it
// was stored. UnmarshalBinary has then worked it out, perhaps from the clock, and nothing is misread.
func derivedPart(t reflect.Type, form []byte, index int) bool {
	defer func() { _ = recover() }() // MarshalBinary has stumbled on the field, and so uses it
	state := reflect.New(t)
	if unmarshalBinary(bytes.Clone(form), state.Interface()) != nil {
		return false
	}
	if !disturb(partsOf(state.Elem(), t.PkgPath())[index].value, maxDisturbDepth) {
		return false
	}
	again, err := marshalBinary(state.Interface())
	return err == nil && bytes.Equal(again, form)
}

const maxDisturbDepth = 8

// disturb gives a value another, and reports whether it could. It changes nothing that the value
// points to, which may be global. It puts no zeros in place of nothing, since a form may write those alike.
func disturb(v reflect.Value, depth int) bool {
	switch kind := v.Kind(); {
	case depth == 0:
		return false
	case v.CanInt():
		v.SetInt(^v.Int())
	case v.CanUint():
		v.SetUint(^v.Uint())
	case v.CanFloat():
		v.SetFloat(-v.Float() - 1)
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case kind == reflect.String:
		v.SetString("x" + v.String())
	case kind == reflect.Struct && v.Type().ConvertibleTo(timeType):
		v.Set(reflect.ValueOf(v.Convert(timeType).Interface().(time.Time).AddDate(1, 1, 1)).Convert(v.Type()))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if mayHoldData(v.Type().Field(i)) && !disturb(exposed(v.Field(i)), depth-1) {
				return false
			}
		}
	case nullable(v.Type()) && !v.IsNil() && (kind == reflect.Pointer || kind == reflect.Interface || v.Len() > 0):
		v.SetZero()
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		return disturb(v.Elem(), depth-1)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		return disturb(v.Index(0), depth-1)
	case kind == reflect.Map:
		key, element := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		if !disturb(key, depth-1) || !disturb(element, depth-1) {
			return false
		}
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, element)
	default:
		return false
	}
	return true
}

// guarded reports whether a pointer leads to a struct with a lock. Other goroutines may use
// that, and to range over a map that one of them writes would end the process.
func guarded(pointer reflect.Type) bool {
	if pointer.Kind() == reflect.Pointer && pointer.Elem().Kind() == reflect.Struct {
		for i := range pointer.Elem().NumField() {
			if pointee(pointer.Elem().Field(i).Type).PkgPath() == "sync" {
				return true
			}
		}
	}
	return false
}
