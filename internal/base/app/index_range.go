package app

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// IndexRange is the values from From up to, but not including, To. A nil To is no limit.
type IndexRange struct{ From, To IndexValue }

// Contains reports whether a value is in the range.
func (r IndexRange) Contains(v IndexValue) bool {
	return bytes.Compare(r.From, v) <= 0 && (r.To == nil || bytes.Compare(v, r.To) < 0)
}

// IsOne reports whether the range has just one value.
func (r IndexRange) IsOne() bool { return bytes.Equal(r.To, append(slices.Clip(r.From), 0)) }

func (r *IndexRange) narrow(from, to IndexValue) {
	if bytes.Compare(from, r.From) > 0 {
		r.From = from
	}
	if to != nil && (r.To == nil || bytes.Compare(to, r.To) < 0) {
		r.To = to
	}
}

// Range returns the values that meet all of a query's conditions, which are eq, gt, gte, lt, lte and prefix.
func (x Index) Range(conditions url.Values) (r IndexRange, _ error) {
	for _, name := range slices.Sorted(maps.Keys(conditions)) {
		from, to, err := x.condition(name, conditions[name])
		if err != nil {
			return r, fmt.Errorf("%.40q, for the index %s: %w", name, x, err)
		}
		r.narrow(from, to)
	}
	return r, nil
}

func (x Index) condition(name string, texts []string) (from, to IndexValue, _ error) {
	switch {
	case name == eqHashed && len(texts) == 1 && x.Kind == IndexText:
		v, err := hex.DecodeString(texts[0])
		if err != nil || len(v) != limits.IndexText+sha256.Size {
			return nil, nil, fmt.Errorf("it must be a longer text's first %d bytes and then its SHA-256, in hex", limits.IndexText)
		}
		v = slices.Clip(v[:longestValue])
		return v, append(v, 0), nil
	case name == eqHashed:
		return nil, nil, errors.New("only a text can be so long, and it must be given once")
	case !slices.Contains([]string{"eq", "gt", "gte", "lt", "lte", "prefix"}, name):
		return nil, nil, errors.New("a condition is eq, gt, gte, lt, lte or prefix")
	case len(texts) != 1:
		return nil, nil, errors.New("it must be given once")
	case name == "prefix" && x.Kind != IndexText:
		return nil, nil, errors.New("only a text has a prefix")
	case name != "eq" && len(texts[0]) > limits.IndexText:
		return nil, nil, fmt.Errorf("a bound may have %d bytes at most", limits.IndexText)
	}
	v, err := x.Kind.Parse(texts[0])
	if err != nil {
		return nil, nil, fmt.Errorf("it must be %w, and is %.40q", err, texts[0])
	}
	next := append(slices.Clip(v), 0)
	switch name {
	case "eq":
		return v, next, nil
	case "gt":
		return next, nil, nil
	case "gte":
		return v, nil, nil
	case "lt":
		return nil, v, nil
	case "lte":
		return nil, next, nil
	}
	return v, append(slices.Clip(v), bytes.Repeat([]byte{0xff}, longestValue+1-len(v))...), nil
}

// Where is a query's conditions as a Go program gives them. One that is nil does not count.
type Where struct {
	Eq, Gt, Gte, Lt, Lte any
	Prefix               string
}

// Conditions spells them as [Index.Range] takes them. A value's own methods have no say, as they have none in the index.
func (w Where) Conditions() (url.Values, error) {
	conditions := url.Values{}
	if w.Prefix != "" {
		conditions.Set("prefix", w.Prefix)
	}
	for name, value := range map[string]any{"eq": w.Eq, "gt": w.Gt, "gte": w.Gte, "lt": w.Lt, "lte": w.Lte} {
		t, isTime := value.(time.Time)
		switch v := reflect.ValueOf(value); {
		case value == nil:
		case isTime:
			conditions.Set(name, t.UTC().Format(time.RFC3339Nano))
		case v.Kind() == reflect.String:
			conditions.Set(name, v.String())
		case v.Kind() == reflect.Bool:
			conditions.Set(name, strconv.FormatBool(v.Bool()))
		case v.CanInt():
			conditions.Set(name, strconv.FormatInt(v.Int(), 10))
		case v.CanUint():
			conditions.Set(name, strconv.FormatUint(v.Uint(), 10))
		case v.CanFloat():
			conditions.Set(name, strconv.FormatFloat(v.Float(), 'g', -1, v.Type().Bits()))
		default:
			return nil, fmt.Errorf("the condition %s is a %T: give it a string, a number, a bool or a time.Time", name, value)
		}
	}
	return ShortenConditions(conditions), nil
}

// eqHashed takes the place of eq for a text of more than longText bytes, which may not fit a URL.
const eqHashed, longText = "eq_hashed", 2048

// ShortenConditions gives a long text as the index keeps it.
func ShortenConditions(conditions url.Values) url.Values {
	if text := conditions.Get("eq"); len(text) > longText {
		conditions.Del("eq")
		conditions.Set(eqHashed, fmt.Sprintf("%x%x", text[:limits.IndexText], sha256.Sum256([]byte(text))))
	}
	return conditions
}
