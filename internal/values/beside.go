package values

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// A message is stored as JSON and as fields. A large one is mostly long texts or bytes, and those are not stored twice:
// beside JSON, the fields are runs of their own bytes, with references to the JSON's strings between them.
//
//	run | for each reference: offset of the string × 2, plus 1 if it is base64 (uvarint) | its length (uvarint) | run
//
// A run is its length (uvarint) and its bytes. A reference stands for just the bytes that were found, so it changes no meaning.
const (
	largeFields = 2 << 10 // it is not worth looking within smaller ones
	longString  = 48
	// searches bounds the work at this many passes over the fields. Strings that come in order take none.
	searches = 8
)

// Beside returns a value that has no JSON with some.
func Beside(data, json []byte) []byte {
	v, _ := app.CutValue(data)
	return frame(json, v.Fields, v.Schema)
}

func frame(json, fields, schema []byte) []byte {
	if len(json) > 0 {
		fields = pack(make([]byte, 0, min(len(fields), largeFields)+binary.MaxVarintLen32), fields, json)
	}
	return app.Value{JSON: json, Fields: fields, Schema: schema}.Bytes()
}

func pack(packed, fields, json []byte) []byte {
	run := func(b []byte) { packed = append(binary.AppendUvarint(packed, uint64(len(b))), b...) }
	if len(fields) < largeFields {
		run(fields)
		return packed
	}
	var content []byte
	budget := searches * len(fields)
	for dec := jsontext.NewDecoder(bytes.NewBuffer(json), jsontext.AllowDuplicateNames(true)); budget > 0; {
		if dec.PeekKind() != '"' {
			if _, err := dec.ReadToken(); err != nil {
				break
			}
			continue
		}
		quoted, err := dec.ReadValue()
		if err != nil {
			break
		}
		if len(quoted) < longString {
			continue
		}
		// The string lies close by, unless much that is no string comes first.
		for try := range 4 {
			isBase64, far := try%2, try >= 2
			var ok bool
			if content, ok = appendContent(content[:0], quoted, isBase64 == 1); !ok {
				continue
			}
			within := fields[:min(len(fields), len(content)+largeFields)]
			if far {
				within, budget = fields, budget-len(fields)
			}
			if at := bytes.Index(within, content); at >= 0 {
				run(fields[:at])
				start := int(dec.InputOffset()) - len(quoted)
				packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(start<<1|isBase64)), uint64(len(quoted)))
				fields = fields[at+len(content):]
				break
			}
		}
	}
	run(fields)
	return packed
}

func appendContent(b, quoted []byte, isBase64 bool) (_ []byte, ok bool) {
	var err error
	if isBase64 {
		b, err = base64.StdEncoding.AppendDecode(b, quoted[1:len(quoted)-1])
	} else {
		b, err = jsontext.AppendUnquote(b, quoted)
	}
	return b, err == nil
}

// fieldsOf undoes [pack].
func fieldsOf(v app.Value) []byte {
	if len(v.JSON) == 0 {
		return v.Fields
	}
	d := decoder{b: v.Fields}
	fields := d.bytes()
	if d.at < len(d.b) {
		fields = append(make([]byte, 0, len(v.Fields)+len(v.JSON)), fields...)
	}
	for d.at < len(d.b) {
		head, size := d.uvarint(), d.uvarint()
		d.check(size >= 2 && head>>1 <= uint64(len(v.JSON)) && size <= uint64(len(v.JSON))-head>>1 && len(fields) <= 2*limits.Output)
		var ok bool
		fields, ok = appendContent(fields, v.JSON[head>>1:][:size], head&1 == 1)
		d.check(ok)
		fields = append(fields, d.bytes()...)
	}
	return fields
}
