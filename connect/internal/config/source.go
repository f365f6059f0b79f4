package config

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Source turns a topic's records into sends.
type Source struct {
	Name        Name    `yaml:"name" need:"one of your choice, under which its offsets are kept"`
	Topic       Name    `yaml:"topic" need:"the one to read"`
	Type        string  `yaml:"type" need:"that of the actors to send to"`
	Message     Message `yaml:"message" need:"the name of the message that a record becomes"`
	DeadLetters Name    `yaml:"dead_letters" need:"a topic for the records that cannot be applied"`
	// Key and ID default to what the message declares, or else to the record's key and its place in the topic.
	Key       Selector       `yaml:"key"`
	ID        Selector       `yaml:"id"`
	IDs       IDs            `yaml:"ids"`
	NotYetFor *time.Duration `yaml:"not_yet_for"`
}

func (s *Source) check() error {
	if s.NotYetFor == nil {
		s.NotYetFor = new(time.Minute)
	}
	if s.DeadLetters == s.Topic {
		return errors.New("would read its own dead letters; give them another topic")
	}
	return nil
}

// IDs says whether a source's ids are its own, or are those that the topic's other sources give the same records.
type IDs string

// The values of [IDs]. A source that has none gets shared ones.
const (
	OwnIDs    IDs = "own"
	SharedIDs IDs = "shared"
)

func (i *IDs) check() error {
	if *i != OwnIDs && *i != SharedIDs {
		return errors.New("must be own or shared")
	}
	return nil
}

// checkBeside fails if two sources could give one actor one id, and the file does not say what then. Own ids cannot be
// the default: nothing tells a new source from one that has lost its offsets, and whose records would all count again.
func (s *Source) checkBeside(other *Source) error {
	if s.Topic != other.Topic || s.Type != other.Type || s.ID != other.ID ||
		s.IDs == OwnIDs || other.IDs == OwnIDs || s.IDs == SharedIDs && other.IDs == SharedIDs {
		return nil
	}
	return fmt.Errorf(`has the sources %s and %s, which give a record the same id, so an actor that gets it from both would apply only one; `+
		`give "ids: own" to one that has never run, or "ids: shared" to both to keep the ids that they have`, other.Name, s.Name)
}

// Selector names a part of a record.
type Selector struct {
	Header string `yaml:"header"`
	Field  Field  `yaml:"field"`
}

func (s *Selector) check() error {
	if (s.Header == "") == (s.Field == "") {
		return errors.New("must have either header or field")
	}
	return nil
}

// IsSet reports whether it names any.
func (s Selector) IsSet() bool { return s != Selector{} }

// Field is a JSON Pointer into a record's value.
type Field string

func (f *Field) check() error { return api.CheckPointer(string(*f)) }

// Message is one message's name, or says which each kind of record becomes. The kinds are listed so that
// a record which names an unknown message can be told from a cluster which lacks one that it should have.
type Message struct {
	Header string            `yaml:"header"`
	Field  Field             `yaml:"field"`
	Names  map[string]string `yaml:"names"`
	always string
}

func (m *Message) short(value *yaml.Node) error {
	m.always = value.Value
	return nil
}

func (m *Message) check() error {
	if m.always != "" {
		return nil
	} else if len(m.Names) == 0 {
		return errors.New("needs names: the message for each value of its header or field")
	}
	return new(m.Kind()).check()
}

// Kind is the part of a record that [Message.For] needs, if any.
func (m Message) Kind() Selector { return Selector{m.Header, m.Field} }

// For returns the message that a kind of record becomes, or nothing.
func (m Message) For(kind string) string {
	if m.always != "" {
		return m.always
	}
	return m.Names[kind]
}

// All lists the messages that may be sent.
func (m Message) All() []string {
	if m.always != "" {
		return []string{m.always}
	}
	return slices.Compact(slices.Sorted(maps.Values(m.Names)))
}
