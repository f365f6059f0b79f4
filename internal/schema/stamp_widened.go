package schema

import (
	"encoding/json"

	"github.com/go-json-experiment/json/jsontext"
)

// encoding/json writes a list of uint8 as base64, and a list of any other number as an array.
// So that a number's type may change there too, such a text is spelt out for a reader that has an array's JSON.
type widening struct {
	data, made []byte
	copied     int // how much of the data has gone into what is made
}

// widenBytes leaves alone what lies beneath methods on either side, since those may mean something else by the text.
func widenBytes(data []byte, writer *shape, reader described) []byte {
	isBytes := func(s *shape) bool { return s.kind == kindBytes }
	if !writer.contains(isBytes, map[*shape]bool{}) {
		return data
	}
	w := widening{data: data}
	if w.value(decoderOf(data), writer, reader.shape) != nil || w.made == nil { // to decode it will say what is wrong
		return data
	}
	return append(w.made, data[w.copied:]...)
}

func (w *widening) value(dec *jsontext.Decoder, writer, reader *shape) error {
	next, own := dec.PeekKind(), reader.pointee()
	if own.code || writer.pointee().code {
		return dec.SkipValue()
	} else if (next == '{' || next == '[') && own.kind > kindPointer {
		return eachIn(dec, func(name string) error {
			inWriter, _ := writer.step(name)
			inReader, _ := own.step(name)
			return w.value(dec, inWriter, inReader)
		})
	} else if next != '"' || writer.pointee().kind != kindBytes || own.kind != kindList || own.isArray() || own.elem.kind != kindNumber || own.elem.own {
		return dec.SkipValue()
	}
	text, err := dec.ReadValue()
	var narrow []byte
	if err == nil {
		err = json.Unmarshal(text, &narrow)
	}
	if err != nil {
		return err
	}
	wide := make([]uint16, len(narrow))
	for i, b := range narrow {
		wide[i] = uint16(b)
	}
	list, _ := json.Marshal(wide) // numbers always can be
	end := int(dec.InputOffset())
	w.made, w.copied = append(append(w.made, w.data[w.copied:end-len(text)]...), list...), end
	return nil
}
