package frozen

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
)

// The option "string" writes the text a as "\"a\"", just as a field without it writes the text "a", with its quotes. No shape shows
// the option in a marshaler's second struct. So for each such string in the JSON, in their order and without repeats, the stamp says
// how often the value holds the text with the quotes, and how often without. Those are uvarints. This serves rule 6 of the [rules].

// quotedStrings returns the texts, with their quotes.
func quotedStrings(data []byte) (texts []string) {
	if !bytes.Contains(data, []byte(`"\"`)) {
		return nil
	}
	seen := map[string]bool{}
	for start, end := nextString(data, 0); start >= 0; start, end = nextString(data, end) {
		if s := data[start:end]; bytes.HasPrefix(s, []byte(`"\"`)) && bytes.HasSuffix(s, []byte(`\""`)) {
			if text := unquote(s); !seen[text] && (text == `""` || unquote([]byte(text)) != "") {
				texts, seen[text] = append(texts, text), true
			}
		}
	}
	return texts
}

// quotesIn returns that part of the stamp, for a value and its JSON.
func (d described) quotesIn(data []byte, v reflect.Value, shared sharing) (counts []byte) {
	texts := quotedStrings(data)
	if len(texts) == 0 {
		return nil
	}
	held := map[string]uint64{}
	d.walk(v, shared, true, func(f *slot, s *shape, v reflect.Value) bool {
		if s.kind == kindText && v.IsValid() {
			held[v.String()]++
		}
		return !f.cache // which other goroutines may use
	})
	for _, text := range texts {
		counts = binary.AppendUvarint(binary.AppendUvarint(counts, held[text]), held[unquote([]byte(text))])
	}
	return counts
}

// checkQuotes reports a text that has gained or lost its quotes in being read. One that is only gone has been dropped.
func (d described) checkQuotes(stored, data []byte, v reflect.Value, shared sharing) error {
	if len(stored) == 0 {
		return nil
	}
	was, is := bytes.NewBuffer(stored), bytes.NewBuffer(d.quotesIn(data, v, shared))
	next := func(counts *bytes.Buffer) (with, without uint64) {
		with, _ = binary.ReadUvarint(counts)
		without, _ = binary.ReadUvarint(counts)
		return with, without
	}
	for was.Len() > 0 && is.Len() > 0 {
		wroteWith, wroteWithout := next(was)
		readWith, readWithout := next(is)
		if readWith > wroteWith && wroteWithout > 0 || readWith < wroteWith && readWithout > wroteWithout {
			return fmt.Errorf("%v would misread a stored text, as if its tag had gained or lost the option \"string\"", d.typ)
		}
	}
	return nil
}
