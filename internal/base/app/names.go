package app

import (
	"fmt"
	"reflect"
)

// Names maps Go types to the names that journals and the HTTP API know them by.
type Names struct {
	types    map[reflect.Type]string
	messages map[delivery]namedHandler
}

type namedHandler struct {
	name string
	*Handler
}

// delivery is a message to an actor type, by the Go types of the state and the message.
type delivery struct{ state, message reflect.Type }

// Names indexes the registry.
func (r Registry) Names() Names {
	n := Names{map[reflect.Type]string{}, map[delivery]namedHandler{}}
	for _, t := range r {
		n.types[t.State] = t.Name
		for name, h := range t.Handlers {
			n.messages[delivery{t.State, h.Message}] = namedHandler{name, h}
		}
	}
	return n
}

// Type returns the name of the actor type whose state has the given Go type.
func (n Names) Type(state reflect.Type) (string, error) {
	if name, ok := n.types[state]; ok {
		return name, nil
	}
	return "", fmt.Errorf("no actor type has the state %v: declare it with actor.Define, and pass it in along with the program's other types", state)
}

// TypeOf returns the Go type of a message, which may be given as a value or a pointer.
func TypeOf(m any) reflect.Type {
	t := reflect.TypeOf(m)
	if t != nil && t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}

// Message returns the name of a message among those of the actor type with the given state.
// One Go type may be a question to one actor type and a sequel of another, under two names.
func (n Names) Message(state reflect.Type, m any) (string, error) {
	name, _, err := n.Handler(state, m)
	return name, err
}

// Handler is [Names.Message], and returns the message's handler too.
func (n Names) Handler(state reflect.Type, m any) (string, *Handler, error) {
	t := TypeOf(m)
	if h, ok := n.messages[delivery{state, t}]; ok {
		return h.name, h.Handler, nil
	}
	return "", nil, fmt.Errorf("the message %v is not registered: list it in its actor's actor.Define, with actor.On, actor.OnQuestion or actor.OnAnswer", t)
}
