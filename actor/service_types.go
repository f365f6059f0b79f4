package actor

import (
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
)

// serviceTypes are those of a provider. They are compiled when the program starts, since a provider may be made before the init functions have declared them.
type serviceTypes struct {
	request, reply reflect.Type
	earlier        conversions

	once     sync.Once
	requests *place
	err      error
}

// compile returns the place of the replies. The program may be nil.
func (s *serviceTypes) compile(name string, service *app.Service, whole *program) (*place, error) {
	s.once.Do(func() {
		s.requests, s.err = newPlace(s.request, s.earlier, "the stored request", "Provide")
		s.requests.ofService, s.err = true, errors.Join(s.err, s.earlier.check(s.request))
	})
	replies, err := placeForAnyReader(s.reply)
	if whole != nil {
		whole.requests.Store(name, s.requests)
		replies, err = newPlace(s.reply, whole.converted, "", "")
	}
	if err = errors.Join(s.err, err); err == nil {
		service.Places = []app.Place{s.requests.listed("request"), replies.listed("reply")}
		service.RewriteRequest = s.requests.rewriteMessage
	}
	return replies, err
}

func programOf(types app.Registry) *program {
	for _, t := range types {
		if whole, ok := t.Program.(*program); ok {
			return whole
		}
	}
	return nil
}

// requestEncoder writes a request with the conversions of the program's own provider, if it has one for that type.
// Those keep a release from before them from reading it.
func (p *program) requestEncoder(service string, t reflect.Type) func(any) ([]byte, error) {
	if requests, ok := p.requests.Load(service); ok && requests.(*place).typ == t {
		return requests.(*place).encodeMessage
	}
	return encodeForAnyReader
}

// checkResults reports a sequel that could not read the program's own replies. Those list the conversions of
// all sequels, and one that lacks a conversion between two types with the same fields looks like an earlier release's.
func (p *program) checkResults() error {
	for _, result := range p.results {
		if replies, err := newPlace(result.typ, p.converted, "", ""); err != nil {
			return err
		} else if misfits, _ := values.Compare(replies.codec.Schema(), result.codec.Schema()); len(misfits) > 0 {
			return fmt.Errorf("only some sequels convert to the reply %v, from a type with the same fields: give that actor.Convert to every actor.OnAnswer that takes this reply", result.typ)
		}
	}
	return nil
}
