package api

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// Webhook says where a message's bodies have their id and their actor's key. Each is a JSON Pointer, or empty if the message declares none.
type Webhook struct {
	IDFrom  string `json:"id_from"`
	KeyFrom string `json:"key_from"`
}

// WebhookPath takes a message's bodies by POST, and answers GET with its [Webhook].
func WebhookPath(actorType, message string) string {
	return "/v1/webhooks/" + url.PathEscape(actorType) + "/" + url.PathEscape(message)
}

// Fill takes from a body whichever of a key and an id is empty. It fails if the body has
// another than was given: by two doors, the event would then reach two actors, or count twice.
func (w Webhook) Fill(body []byte, key, id *string) *Error {
	if err := fill(key, "key", w.KeyFrom, body); err != nil {
		return err
	}
	return fill(id, "id", w.IDFrom, body)
}

func fill(given *string, what, pointer string, body []byte) *Error {
	if pointer == "" {
		return nil
	}
	switch found, err := TextAt(body, pointer); {
	case err != nil:
		return Errorf(CodeInvalid, "the message takes its %s from %s in its body: %.200v", what, pointer, err)
	case found == "" && *given == "":
		return Errorf(CodeInvalid, "the message takes its %s from %s in its body, which has none there", what, pointer)
	case *given == "":
		*given = found
	case found != "" && found != *given:
		return Errorf(CodeInvalid, "the message takes its %s from %s in its body, which has %.130q there, but it was sent with %.130q: send it with the body's", what, pointer, found, *given)
	}
	return nil
}

// CheckPointer fails unless a text is a JSON Pointer (RFC 6901) to some part of a body.
func CheckPointer(pointer string) error {
	if pointer == "" || !jsontext.Pointer(pointer).IsValid() {
		return fmt.Errorf(`%q is no JSON Pointer: put a slash before each name, as in "/data/object/id"`, pointer)
	}
	return nil
}

// TextAt returns the string, or the digits of the integer, that a checked pointer leads to in some JSON. It returns "" for null or nothing.
func TextAt(body []byte, pointer string) (string, error) {
	s := seekers.Get().(*seeker)
	defer seekers.Put(s)
	defer s.begin(nil)
	s.begin(body)
	return s.seek(pointer)
}

type seeker struct {
	input bytes.Buffer
	dec   jsontext.Decoder
	text  []byte
}

var seekers = sync.Pool{New: func() any { return new(seeker) }}

func (s *seeker) begin(body []byte) {
	s.input = *bytes.NewBuffer(body)
	s.dec.Reset(&s.input, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) // readString checks the texts that count
}

// seek reads the next value to its end, since a name may come again.
func (s *seeker) seek(pointer string) (found string, err error) {
	kind := s.dec.PeekKind()
	if pointer == "" {
		return s.scalar()
	} else if kind != '{' && kind != '[' {
		return "", s.dec.SkipValue()
	}
	first, _, _ := strings.Cut(pointer[1:], "/")
	sought, rest, seen := jsontext.Pointer(pointer[:1+len(first)]).LastToken(), pointer[1+len(first):], false
	_, err = s.dec.ReadToken()
	for i := int64(0); err == nil && s.dec.PeekKind() != '}' && s.dec.PeekKind() != ']'; i++ {
		var notText error // such a name is not the sought one, and its field may be ignored
		if kind == '[' {
			s.text = strconv.AppendInt(s.text[:0], i, 10)
		} else if name, err := s.dec.ReadValue(); err != nil {
			return "", err
		} else {
			s.text, notText = jsontext.AppendUnquote(s.text[:0], name)
		}
		switch {
		case notText != nil || string(s.text) != sought:
			err = s.dec.SkipValue()
		case seen:
			err = fmt.Errorf("the field %q is given twice", sought)
		default:
			seen = true
			found, err = s.seek(rest)
		}
	}
	if err == nil {
		_, err = s.dec.ReadToken()
	}
	return found, err
}

func (s *seeker) readString() error {
	quoted, err := s.dec.ReadValue()
	if err == nil {
		s.text, err = jsontext.AppendUnquote(s.text[:0], quoted)
	}
	return err
}

// scalar refuses 7.0, 7e0 and -0, by which one number would be several ids.
func (s *seeker) scalar() (string, error) {
	if s.dec.PeekKind() == '"' {
		err := s.readString()
		return string(s.text), err
	}
	value, err := s.dec.ReadValue()
	if err != nil || value.Kind() == 'n' {
		return "", err
	} else if value.Kind() != '0' || bytes.ContainsAny(value, ".eE") {
		return "", errors.New("that must be a string or an integer")
	} else if string(value) == "-0" {
		return "", errors.New("that must be 0, and not -0")
	}
	return string(value), nil
}
