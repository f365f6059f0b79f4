package play

import (
	"encoding"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
)

// Pack writes a form as a program would by hand: the fields one after another, without names.
func Pack(fields ...any) (form []byte, err error) {
	for _, f := range fields {
		form = pack(form, reflect.ValueOf(f).Elem(), &err)
	}
	return form, err
}

func pack(form []byte, v reflect.Value, failure *error) []byte {
	sized := func(data []byte, err error) []byte {
		*failure = errors.Join(*failure, err)
		return append(binary.AppendUvarint(form, uint64(len(data))), data...)
	}
	switch own := v.Addr().Interface().(type) {
	case encoding.BinaryMarshaler:
		return sized(own.MarshalBinary())
	case gob.GobEncoder:
		return sized(own.GobEncode())
	}
	switch kind := v.Kind(); {
	case v.CanInt():
		return binary.AppendVarint(form, v.Int())
	case v.CanUint():
		return binary.AppendUvarint(form, v.Uint())
	case v.CanFloat():
		return binary.AppendUvarint(form, math.Float64bits(v.Float()))
	case kind == reflect.String:
		return sized([]byte(v.String()), nil)
	case kind == reflect.Struct:
		for _, f := range v.Fields() {
			form = pack(form, f, failure)
		}
	case v.IsZero():
		return append(form, 0)
	case kind == reflect.Bool:
		return append(form, 1)
	case kind == reflect.Pointer:
		return pack(append(form, 1), v.Elem(), failure)
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return sized(v.Bytes(), nil)
	case kind == reflect.Slice:
		form = binary.AppendUvarint(form, uint64(v.Len()))
		for i := range v.Len() {
			form = pack(form, v.Index(i), failure)
		}
	case kind == reflect.Map:
		form = binary.AppendUvarint(form, uint64(v.Len()))
		for _, key := range slices.SortedFunc(v.Seq(), func(a, b reflect.Value) int { return strings.Compare(a.String(), b.String()) }) {
			elem := reflect.New(v.Type().Elem()).Elem()
			elem.Set(v.MapIndex(key))
			form = pack(sized([]byte(key.String()), nil), elem, failure)
		}
	}
	return form
}

// Unpack reads what [Pack] wrote. It leaves alone the fields that the form ends before, and passes over bytes that follow the last.
func Unpack(form []byte, fields ...any) error {
	u := unpacking{rest: form}
	for _, f := range fields {
		if len(u.rest) > 0 {
			u.value(reflect.ValueOf(f).Elem())
		}
	}
	return u.err
}

type unpacking struct {
	rest []byte
	err  error
}

var errShort = errors.New("the form ends too soon")

func (u *unpacking) number() uint64 {
	n, size := binary.Uvarint(u.rest)
	if size <= 0 {
		u.err = errShort
		return 0
	}
	u.rest = u.rest[size:]
	return n
}

func (u *unpacking) length() int {
	if n := u.number(); n <= uint64(len(u.rest)) {
		return int(n)
	}
	u.err = errShort
	return 0
}

func (u *unpacking) sized() (data []byte) {
	n := u.length()
	data, u.rest = append(data, u.rest[:n]...), u.rest[n:]
	return data
}

func (u *unpacking) value(v reflect.Value) {
	own := func(decode func([]byte) error) {
		err := decode(u.sized())
		u.err = errors.Join(u.err, err)
	}
	switch into := v.Addr().Interface().(type) {
	case encoding.BinaryUnmarshaler:
		own(into.UnmarshalBinary)
		return
	case gob.GobDecoder:
		own(into.GobDecode)
		return
	}
	switch kind := v.Kind(); {
	case v.CanInt():
		n := u.number()
		v.SetInt(int64(n>>1) ^ -int64(n&1))
	case v.CanUint():
		v.SetUint(u.number())
	case v.CanFloat():
		v.SetFloat(math.Float64frombits(u.number()))
	case kind == reflect.String:
		v.SetString(string(u.sized()))
	case kind == reflect.Bool:
		v.SetBool(u.number() != 0)
	case kind == reflect.Struct:
		for _, f := range v.Fields() {
			u.value(f)
		}
	case kind == reflect.Pointer:
		if u.number() != 0 {
			v.Set(reflect.New(v.Type().Elem()))
			u.value(v.Elem())
		}
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		v.SetBytes(u.sized())
	case kind == reflect.Slice:
		for range u.length() {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			u.value(v.Index(v.Len() - 1))
		}
	case kind == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for range u.length() {
			key, elem := reflect.ValueOf(string(u.sized())), reflect.New(v.Type().Elem()).Elem()
			u.value(elem)
			v.SetMapIndex(key, elem)
		}
	}
}
