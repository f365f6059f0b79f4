package actor

import (
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// identifier says what a client's bodies mean as the message M, so that a redelivery is known however it is written.
type identifier[M any] struct {
	message *place
	present values.Identifier
	earlier []values.Identifier // beside message.earlier

	ignoreUnknown bool
	unmarshals    bool // the program's own methods have a say in what a body means
}

func newIdentifier[M any](message *place, ignoreUnknown bool) identifier[M] {
	id := identifier[M]{message: message, present: message.codec.Identifier(), ignoreUnknown: ignoreUnknown}
	id.unmarshals = slices.ContainsFunc(message.forms(), clientjson.HasUnmarshalers) || values.HasWords(message.codec.Schema())
	for _, c := range message.earlier {
		codec, _ := values.For(c.From) // which the message's own codec has described already
		id.earlier = append(id.earlier, codec.Identifier())
	}
	return id
}

// read decodes a turn's message. A client's gets its identity now, before the handler can change it.
func (id identifier[M]) read(in app.Input) (M, app.Identity, error) {
	if in.Read == nil {
		return id.readWith(id.present.Of, in)
	}
	if in.BodyRead != nil {
		in.BodyRead()
	}
	return in.Read.Message.(M), in.Read.Identity, nil
}

// readAhead is [app.Handler.ReadAhead], for a message that [identifier.isPlain].
func (id identifier[M]) readAhead(body []byte) (app.ReadBody, bool) {
	m, identity, err := id.read(app.Input{Body: body})
	return app.ReadBody{Message: m, Identity: identity}, err == nil
}

// isPlain reports whether the message has no method but its handler, and only fields of Go's own numbers,
// strings and booleans. To read one runs no code of the program's, and a copy shares nothing that can change.
func (id identifier[M]) isPlain() bool {
	t := reflect.TypeFor[M]()
	if t.Kind() != reflect.Struct || reflect.PointerTo(t).NumMethod() != 1 || len(id.earlier) > 0 {
		return false
	}
	for field := range t.Fields() {
		kind := field.Type.Kind()
		if field.Type.PkgPath() != "" || kind > reflect.Float64 && kind != reflect.String {
			return false
		}
	}
	return true
}

func (id identifier[M]) readWith(digest func(any) app.Identity, in app.Input) (m M, identity app.Identity, err error) {
	if in.BodyRead != nil {
		defer in.BodyRead()
	}
	if in.Stored {
		return m, identity, id.message.decode(in.Body, &m)
	} else if err := decodeRequest(in.Body, &m, id.message.earlier, id.ignoreUnknown); err != nil {
		return m, app.Identity{Schema: id.present.Schema}, &app.BadMessage{Err: err}
	}
	identity = id.of(id.present.Schema, digest, in.Body, &m)
	id.message.codec.Loaded(&m)
	return m, identity, nil
}

// of is the one way from a client's body to its digest. That runs the marshalers, which must not be given a vast number.
func (id identifier[M]) of(schema uint32, digest func(any) app.Identity, body []byte, read any) app.Identity {
	if id.unmarshals && clientjson.HasVastNumbers(body, read) {
		return app.Identity{Schema: schema}
	}
	identity := digest(read)
	identity.Interpreted = identity.Interpreted || id.unmarshals
	return identity
}

// identify is [app.Handler.Identify].
func (id identifier[M]) identify(in app.Input, first uint32) app.Identity {
	if in.BodyRead != nil {
		defer in.BodyRead()
		in.BodyRead = nil
	}
	for i, earlier := range id.earlier {
		// A body that the present type takes may come from an upgraded client, which has left out a field that the first had.
		if earlier.Schema == first && clientjson.DecodeRequest(in.Body, new(M)) != nil {
			if old := reflect.New(id.message.earlier[i].From).Interface(); clientjson.DecodeRequest(in.Body, old) == nil {
				return id.of(first, earlier.OfRepeat, in.Body, old)
			}
		}
	}
	_, identity, err := id.readWith(id.present.OfRepeat, in)
	identity.Misfit = err != nil && !values.HasWords(id.message.codec.Schema()) // another release may have had that name in its enum
	return identity
}
