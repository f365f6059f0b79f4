package actor

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// IDFrom says that a client's id for the message is in its body, at a JSON Pointer such as "/id". The
// value is a string or an integer, and the Go type need have no field for it.
//
// A sender may then leave the id out. One that gives another id than the body's gets an error, since the event could count twice.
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

// passOverAddress keeps from a finished handler the id and the key in a client's body, if no form of the message has a field for them.
func passOverAddress(h *app.Handler, message *place) {
	var spare api.Spare
	for _, pointer := range []string{h.IDFrom, h.KeyFrom} {
		spare.Add(pointer, func(path []string) (fields int) {
			for _, form := range message.forms() {
				fields = max(fields, clientjson.Reach(form, path))
			}
			return fields
		})
	}
	if h.IgnoresUnknown {
		h.PassesOver = func(path []string) bool {
			return !slices.ContainsFunc(message.forms(), func(form reflect.Type) bool { return clientjson.MayRead(form, path) })
		}
		return
	} else if spare == nil {
		return
	}
	bare := func(in app.Input) app.Input {
		if !in.Stored {
			in.Body = spare.From(in.Body)
		}
		return in
	}
	run, identify := h.Run, h.Identify
	h.Run = func(in app.Input) (app.Output, error) { return run(bare(in)) }
	h.Identify = func(in app.Input, first uint32) app.Identity { return identify(bare(in), first) }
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
