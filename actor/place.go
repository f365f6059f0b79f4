package actor

import (
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// place moves the values of one message, collection, reply or service to and from their stored form.
type place struct {
	typ        reflect.Type
	earlier    []values.Conversion // to typ. The codec's form i is read by earlier[i-1].
	codec      *values.Codec
	swell      int
	marshalers []values.Marshalers // of each form
	// For errors, what names a value, and where names the function that takes its conversions.
	what, where string
	ofService   bool // it is that of a request
	ofWorker    bool // its type was made from a worker's schema, and has no name
	// receiver is set for a stub's message. It stores that message's JSON under the type of the worker that takes it.
	receiver func(json []byte) ([]byte, error)
}

// newPlace passes over the conversions to other types. Its error says what the program must change.
func newPlace(t reflect.Type, given conversions, what, where string) (*place, error) {
	p := &place{typ: t, earlier: given.to(t), what: what, where: where}
	for _, form := range p.forms() {
		if err := clientjson.Check(form); err != nil {
			return p, err
		}
		p.marshalers = append(p.marshalers, values.MarshalersOf(form, false))
	}
	var err error
	if p.codec, err = values.For(t, p.forms()[1:]...); err == nil {
		p.swell = p.codec.Swell()
	}
	return p, err
}

var placesForAnyReader sync.Map // of *place, by reflect.Type

// placeForAnyReader is for the writer of a service's request or reply, which does not know its reader's conversions.
func placeForAnyReader(t reflect.Type) (*place, error) {
	if p, known := placesForAnyReader.Load(t); known {
		return p.(*place), nil
	}
	p, err := newPlace(t, nil, "", "")
	if err == nil {
		p.codec, err = values.ForUnknownReader(t)
	}
	if err != nil {
		return nil, err
	}
	placesForAnyReader.Store(t, p)
	return p, nil
}

// forms returns the type, and then those that it is converted from.
func (p *place) forms() []reflect.Type {
	types := []reflect.Type{p.typ}
	for _, c := range p.earlier {
		types = append(types, c.From)
	}
	return types
}

// listed describes the place to the gate on deploys.
func (p *place) listed(name string) app.Place {
	return app.Place{Name: name, Schema: p.codec.Schema(), Codec: p.codec, Written: true, Judge: p.judge, Fits: p.codec.Fits, NoOldValues: p.stated()}
}

// encodeMessage takes a value or a pointer. It keeps the JSON too, which the history shows, and from which calls' keys are made.
func (p *place) encodeMessage(m any) ([]byte, error) {
	if v := reflect.ValueOf(m); v.Type() == p.typ {
		pointer := reflect.New(p.typ)
		pointer.Elem().Set(v)
		m = pointer.Interface()
	} else if v.IsNil() {
		return nil, errors.New("it is nil")
	}
	shown, err := clientjson.Show(m)
	if err != nil {
		return nil, err
	} else if p.receiver != nil {
		return p.receiver(shown)
	}
	data, err := p.codec.Encode(shown, m)
	if v, _ := app.CutValue(data); len(shown) <= limits.Body && len(v.Fields) > limits.Fields {
		return nil, fmt.Errorf("with its hidden fields and the white space of its raw JSON it has %d bytes, over the limit of %d", len(v.Fields), limits.Fields)
	}
	return data, err
}

// encodeForAnyReader takes a pointer to a service's request or reply.
func encodeForAnyReader(pointer any) ([]byte, error) {
	p, err := placeForAnyReader(reflect.TypeOf(pointer).Elem())
	if err != nil {
		return nil, err
	}
	return p.encodeMessage(pointer)
}

// encodeShown is for a state or an item, which needs no JSON beside it. But readers must be able to get it as JSON, in up to some number of bytes.
func encodeShown(codec *values.Codec, swell int, pointer any, reuse *values.Reuse, shownLimit int) ([]byte, error) {
	data, rejected, err := codec.EncodeReusing(reuse, pointer)
	if err != nil || !rejected && app.Counted(data) <= shownLimit/2/swell {
		return data, err
	}
	shown, err := clientjson.Show(pointer)
	if err != nil {
		return nil, fmt.Errorf("readers could not be given it as JSON: %w", err)
	} else if len(shown) > shownLimit {
		return nil, fmt.Errorf("readers could not be given its %d bytes of JSON: move what grows into an actor.Collection", len(shown))
	}
	return data, nil
}

// countedAsJSON returns a state or an item with its JSON beside it, if that is smaller than its fields, since the limits then count the JSON.
// It is for a value that would be over a limit. What is within one as JSON must stay so, or an actor that an earlier release has saved would stop.
func countedAsJSON(data []byte, show func() ([]byte, error)) []byte {
	v, whole := app.CutValue(data)
	if shown, err := show(); whole && err == nil && len(shown) < len(v.Fields) {
		return values.Beside(data, shown)
	}
	return data
}

// decode reads a stored value into the zero that a pointer points to, and converts it if need be.
func (p *place) decode(data []byte, into any) error {
	fits, err := p.read(data, into)
	switch {
	case err == nil:
		return nil
	case fits:
		return fmt.Errorf("cannot convert %s to %v: %w", p.what, p.typ, err)
	}
	return p.errMisfit(err)
}

// read also reports whether some form has read the value, so that an error is a conversion's.
func (p *place) read(data []byte, into any) (fits bool, err error) {
	if app.IsOld(data) {
		if fits, err = p.old().Read(data, into); err != nil {
			return fits, err
		} else if err := p.checkOld(data, into); err != nil {
			return false, err
		}
		p.codec.Loaded(into)
		return fits, nil
	}
	forms, err := p.codec.Forms(data)
	if err != nil {
		return false, err
	} else if fits, err = p.readAs(forms[0], data, into); len(forms) == 1 {
		return fits, err
	}
	other := reflect.New(p.typ)
	switch _, otherErr := p.readAs(forms[1], data, other.Interface()); {
	case otherErr != nil:
		return fits, err
	case !fits:
		reflect.ValueOf(into).Elem().Set(other.Elem())
	case err != nil || !values.Equal(into, other.Interface()):
		return true, fmt.Errorf("it could be a %v or a %v, and actor.Convert makes them differ: "+
			"if it was written by neither, add a Convert from the type that wrote it; if it is from before a field that the Convert folds in, "+
			"declare actor.EarlierMeaning to convert it or actor.SameMeaning not to; or else give the field that has changed a new name", p.typ, p.forms()[forms[0]])
	}
	return true, nil
}

func (p *place) readAs(form int, data []byte, into any) (fits bool, err error) {
	if form == 0 {
		return false, p.codec.Decode(data, 0, into)
	}
	c := p.earlier[form-1]
	old := reflect.New(c.From).Interface()
	if err := p.codec.Decode(data, form, old); err != nil {
		return false, err
	} else if err := c.Apply(old, into); err != nil {
		return true, fmt.Errorf("as a %v: %w", c.From, err)
	}
	p.codec.Loaded(into)
	return true, nil
}

// judge fails for a stored value that this release could not read. It is for one that is only to be replaced, and so need not convert.
func (p *place) judge(data []byte) (err error) {
	var forms []int
	if app.IsOld(data) {
		if err = p.old().Judge(data); err == nil {
			err = p.checkOld(data, nil)
		}
	} else if p.codec.ReadsAll(app.SchemaOf(data)) {
		return nil
	} else {
		forms, err = p.codec.Forms(data)
	}
	for _, form := range forms {
		if err = p.codec.Decode(data, form, reflect.New(p.forms()[form]).Interface()); err == nil {
			break
		}
	}
	if err != nil {
		return p.errMisfit(err)
	}
	return nil
}

func (p *place) old() frozen.Forms {
	return frozen.Forms{Type: p.typ, Earlier: p.earlier, Unchecked: p.ofService}
}

func (p *place) stated() error {
	for _, m := range p.marshalers {
		if err := m.Stated(); err != nil {
			return err
		}
	}
	return nil
}

// checkOld says whether the reading of an old value may be used.
func (p *place) checkOld(data []byte, read any) error {
	if err := p.old().Check(data, read); err != nil {
		return err
	}
	return p.stated()
}

// rewrite gives an old value the present form. It stays a value of the type that has read it, so that a mistake in a conversion can still be mended.
func (p *place) rewrite(data []byte, keepJSON bool) ([]byte, error) {
	if !app.IsOld(data) {
		return data, nil
	}
	form, value, err := p.old().AsWritten(data)
	if err == nil {
		err = p.checkOld(data, value)
	}
	if err != nil {
		return nil, p.errMisfit(err)
	}
	codec := p.codec
	if forms := p.forms(); form > 0 {
		if codec, err = values.For(forms[form], forms[1:form]...); err != nil {
			return nil, err
		}
	}
	var json []byte
	if keepJSON {
		json = app.Unstamped(data)
	}
	return codec.Encode(json, value)
}

func (p *place) rewriteMessage(data []byte) ([]byte, error) { return p.rewrite(data, true) }

func (p *place) errMisfit(err error) error {
	if p.ofWorker {
		return errWorkerCannotRead(p.what, err)
	} else if _, unstated := err.(values.Unstated); unstated {
		return fmt.Errorf("cannot read %s as %v: %w", p.what, p.typ, perhapsNewer(err))
	}
	return fmt.Errorf("cannot read %s as %v; if the type has changed, keep the old one and give %s an actor.Convert(func(Old) (%s, error)), %s: %w",
		p.what, p.typ, p.where, p.typ.Name(), orDrop, perhapsNewer(err))
}

const orDrop = "or to discard a field give it the type actor.Dropped"

// perhapsNewer marks an error that an upgrade may end by itself, so that clients retry.
func perhapsNewer(err error) error {
	if misfit, ok := errors.AsType[values.Misfit](err); ok {
		return fmt.Errorf("%v; if a later release wrote it, %w", misfit, app.ErrNewer)
	} else if unknown, ok := errors.AsType[*frozen.UnknownField](err); ok {
		return fmt.Errorf("%v; if a later release added it, %w, or to roll back declare it here too", unknown, app.ErrNewer)
	} else if changed, ok := errors.AsType[*frozen.Changed](err); ok {
		return fmt.Errorf("%v; once you have made either change, %w", changed, app.ErrNewer)
	} else if unstated, ok := errors.AsType[values.Unstated](err); ok {
		return fmt.Errorf("%v; once you have done so, %w", unstated, app.ErrNewer)
	}
	return err
}
