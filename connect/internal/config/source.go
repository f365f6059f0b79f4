package config

import (
	"errors"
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
	// IDs has no default. Shared ones lose a record in silence beside a source in another file, and own
	// ones would make every record count again in a source that has run.
	IDs IDs `yaml:"ids" need:"own, or shared if no other source with shared ids leads one of its records to the same actor; a source that has run without this line has shared ones"`
	// Key and ID default to what the message declares, or else to the record's key and its place in the topic.
	Key       Selector       `yaml:"key"`
	ID        Selector       `yaml:"id"`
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

// The values of [IDs].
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
