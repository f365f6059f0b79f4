package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Send is a line that has a whole message, as a batch would.
type Send struct {
	Type    string         `json:"type"`
	Key     string         `json:"key"`
	Message string         `json:"message"`
	ID      string         `json:"id"`
	Body    jsontext.Value `json:"body"`
}

// Sends reads JSON Lines that are each a [Send].
func (f *File) Sends() Items {
	return f.objects(func(item *Item, line []byte) error {
		const form = `a line must be {"type", "key", "message", "id", "body"}, unless the command names a TYPE and a MESSAGE`
		var s Send
		if err := json.Unmarshal(line, &s, json.RejectUnknownMembers(true), halfPairs); err != nil {
			return fmt.Errorf("%s: %w", form, err)
		} else if s.Type == "" || s.Key == "" || s.Message == "" || s.ID == "" || s.Body == nil {
			return errors.New(form)
		}
		for pointer, text := range map[string]string{"/type": s.Type, "/key": s.Key, "/message": s.Message, "/id": s.ID} {
			if !strings.ContainsRune(text, utf8.RuneError) {
				continue
			} else if _, err := api.TextAt(line, pointer); err != nil {
				return fmt.Errorf("%s: %w", pointer[1:], err)
			}
		}
		item.Message = client.Message{Type: s.Type, Key: s.Key, Name: s.Message, ID: s.ID, Body: []byte(s.Body)}
		return nil
	})
}

// Bodies reads JSON Lines that are each a body. A field for the key or the id is taken out, if the message has no place for it.
func (f *File) Bodies(l *Layout) Items {
	var pointers []string
	var spare api.Spare
	for i := range 1 + len(l.IDFields) {
		pointer := jsontext.Pointer(l.field(i))
		if !pointer.IsValid() {
			pointer = jsontext.Pointer("").AppendToken(l.field(i))
		}
		pointers = append(pointers, string(pointer))
		spare.Add(string(pointer), l.reach)
	}
	return f.objects(func(item *Item, line []byte) error {
		item.Body = spare.From(line)
		if err := l.address(item, func(i int) (string, error) { return api.TextAt(line, pointers[i]) }); err != nil {
			return err
		} else if err := l.Declared.Fill(line, &item.Key, &item.ID); err != nil { // a node cannot check what has been taken out
			return err
		}
		return nil
	})
}

// objects has read make an item of each line that is a JSON object.
func (f *File) objects(read func(item *Item, line []byte) error) Items {
	return func(yield func(Item, error) bool) {
		for number, first := 1, true; ; number++ {
			line, err := f.line()
			line = bytes.TrimSpace(api.TrimBOM(line)) // files may have been joined
			item := Item{Line: number}
			switch {
			case err == io.EOF:
				return
			case err == errLongLine:
				item.Flaw = err
			case err != nil:
				yield(item, fmt.Errorf("line %d: %w", number, err))
				return
			case len(line) == 0:
				continue
			case first && (line[0] == '[' || string(line) == "{"): // some of its inner lines might pass for records
				yield(item, errors.New("the file is a JSON array or is indented, and JSON Lines has one object on each line: convert it with jq -c '.[]', or jq -c '.'"))
				return
			default:
				if item.Flaw = checkObject(line); item.Flaw == nil {
					item.Flaw = read(&item, line)
				}
			}
			if first = false; !yield(item, nil) {
				return
			}
		}
	}
}

// halfPairs lets an escape of half a character through to a node, which refuses it unless the message ignores that field.
var halfPairs = jsontext.AllowInvalidUTF8(true)

func checkObject(line jsontext.Value) error {
	switch {
	case !utf8.Valid(line):
		return errNotUTF8
	case line[0] == '{' && line.IsValid(halfPairs):
		return nil
	case bytes.Contains(line, []byte("}\r{")):
		return errBareReturns
	case line[0] != '{':
		return errors.New("it is not a JSON object")
	}
	return fmt.Errorf("it is not JSON: %s", strings.TrimPrefix(fmt.Sprint(json.Unmarshal(line, new(jsontext.Value), halfPairs)), "jsontext: "))
}

var errBareReturns = errors.New("the file's lines end in CR alone: save it with LF or CRLF")
