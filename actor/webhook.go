package actor

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// IDFrom says that a client's id for the message is in its body, at a JSON Pointer such as "/id". The
// value is a string or an integer, and the Go type need have no field for it.
//
// A sender may then leave the id out. One that gives another id than the body's gets an error, since the event could count twice.
// If the body has none, the given one counts. The pointer's names must match in case.
func IDFrom(pointer string) Option { return idFrom(pointer) }

// KeyFrom is [IDFrom] for the key of the actor, as in "/data/object/id".
// It gives the message a URL for all actors, to hand to a webhook's sender: /v1/webhooks/TYPE/MESSAGE.
func KeyFrom(pointer string) Option { return keyFrom(pointer) }

type (
	idFrom  string
	keyFrom string
)

func (p idFrom) addTo(o *options)  { o.idFrom = append(o.idFrom, string(p)) }
func (p keyFrom) addTo(o *options) { o.keyFrom = append(o.keyFrom, string(p)) }

// takeForeignJSON gives a handler the options for bodies that others have designed.
func (o options) takeForeignJSON(h *app.Handler) error {
	var idErr, keyErr error
	h.IgnoresUnknown = o.flags&IgnoreUnknown != 0
	h.IDFrom, idErr = onePointer("IDFrom", o.idFrom)
	h.KeyFrom, keyErr = onePointer("KeyFrom", o.keyFrom)
	if !h.Open && (h.IgnoresUnknown || h.IDFrom != "" || h.KeyFrom != "") {
		return errors.New("IgnoreUnknown, IDFrom and KeyFrom are for clients' bodies, and no client can send this message")
	}
	return cmp.Or(idErr, keyErr)
}

func onePointer(option string, given []string) (string, error) {
	if len(given) == 0 {
		return "", nil
	} else if len(given) > 1 {
		return "", fmt.Errorf("it has %s twice; give it one", option)
	} else if err := api.CheckPointer(given[0]); err != nil {
		return "", fmt.Errorf("%s: %w", option, err)
	}
	return given[0], nil
}
