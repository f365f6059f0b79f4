package app

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// IndexValue is a value in an index, as bytes that sort as the values do. They are part of the disk format.
type IndexValue []byte

// IndexKind says what an index's values are, and so how a query spells them.
type IndexKind string

// The kinds.
const (
	IndexText    IndexKind = "text"
	IndexInteger IndexKind = "integer"
	IndexNumber  IndexKind = "number"
	IndexBoolean IndexKind = "boolean"
	IndexTime    IndexKind = "time"
)

// IndexValueOf takes a string, a number, a bool or a [time.Time]. The value is nil for NaN, which has no place in an order.
func IndexValueOf(v reflect.Value) (IndexKind, IndexValue) {
	switch {
	case v.Kind() == reflect.String:
		return IndexText, textValue(v.String())
	case v.Kind() == reflect.Bool:
		return IndexBoolean, IndexValue(strconv.FormatBool(v.Bool()))
	case v.CanInt():
		return IndexInteger, signedValue(v.Int())
	case v.CanUint():
		return IndexInteger, unsignedValue(v.Uint())
	case v.CanFloat(): // by way of its digits, so that a float32 is found by those that a reader is shown
		value, _ := IndexNumber.Parse(strconv.FormatFloat(v.Float(), 'g', -1, v.Type().Bits()))
		return IndexNumber, value
	}
	return IndexTime, timeValue(v.Interface().(time.Time))
}

// longestValue is the bytes of a long text, with its hash.
const longestValue = limits.IndexText + 16

// textValue replaces the end of a long text by a hash. It still equals no other, and compares rightly with any that is not long.
func textValue(s string) IndexValue {
	if len(s) <= limits.IndexText {
		return append(IndexValue{}, s...)
	}
	sum := sha256.Sum256([]byte(s))
	return append(IndexValue(s[:limits.IndexText]), sum[:longestValue-limits.IndexText]...)
}

func unsignedValue(n uint64) IndexValue { return binary.BigEndian.AppendUint64([]byte{1}, n) }

func signedValue(n int64) IndexValue {
	v := unsignedValue(uint64(n))
	if n < 0 {
		v[0] = 0
	}
	return v
}

const signBit = 1 << 63

func numberValue(f float64) IndexValue {
	bits := math.Float64bits(f) | signBit // which makes one of both zeros
	if f < 0 {
		bits = ^bits
	}
	return binary.BigEndian.AppendUint64(nil, bits)
}

func timeValue(t time.Time) IndexValue {
	return binary.BigEndian.AppendUint32(signedValue(t.Unix()), uint32(t.Nanosecond()))
}

// Parse reads a value as a query has it. Its error says what was expected.
func (k IndexKind) Parse(text string) (IndexValue, error) {
	switch k {
	case IndexInteger:
		if n, err := strconv.ParseInt(text, 10, 64); err == nil {
			return signedValue(n), nil
		} else if n, err := strconv.ParseUint(text, 10, 64); err == nil {
			return unsignedValue(n), nil
		}
		return nil, errors.New("an integer of up to 64 bits")
	case IndexNumber:
		if f, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(f) {
			return numberValue(f), nil
		}
		return nil, errors.New("a number")
	case IndexTime:
		if t, err := time.Parse(time.RFC3339Nano, text); err == nil {
			return timeValue(t), nil
		}
		return nil, errors.New("a time such as 2030-01-31T08:00:00Z")
	case IndexBoolean:
		if text != "true" && text != "false" {
			return nil, errors.New("true or false")
		}
	}
	return textValue(text), nil
}

// Show gives a value of this kind as JSON is to have it. That is nil for a text that the index does not keep whole, and for what JSON cannot say.
func (k IndexKind) Show(v IndexValue) any {
	switch {
	case k == IndexText && len(v) <= limits.IndexText && utf8.Valid(v):
		return string(v)
	case k == IndexBoolean:
		return string(v) == "true"
	case k == IndexInteger && len(v) == 9 && v[0] == 0:
		return int64(binary.BigEndian.Uint64(v[1:]))
	case k == IndexInteger && len(v) == 9:
		return binary.BigEndian.Uint64(v[1:])
	case k == IndexTime && len(v) == 13:
		return time.Unix(int64(binary.BigEndian.Uint64(v[1:])), int64(binary.BigEndian.Uint32(v[9:]))).UTC().Format(time.RFC3339Nano)
	case k == IndexNumber && len(v) == 8:
		bits := binary.BigEndian.Uint64(v)
		f := math.Float64frombits(bits &^ signBit)
		if bits&signBit == 0 {
			f = math.Float64frombits(^bits)
		}
		if !math.IsInf(f, 0) {
			return f
		}
	}
	return nil
}
