package actor

import (
	"errors"
	"reflect"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// serviceTypes are those of a provider. They are compiled when the program starts, since a provider may be made before the init functions have declared them.
type serviceTypes struct {
	request, reply reflect.Type
	earlier        conversions

	once     sync.Once
	requests *place
	err      error
}

func (s *serviceTypes) compile(service *app.Service) error {
	s.once.Do(func() {
		replies, err := placeForAnyReader(s.reply)
		s.requests, s.err = newPlace(s.request, s.earlier, "the stored request", "Provide")
		if s.err = errors.Join(s.err, err, s.earlier.check(s.request)); s.err == nil {
			s.requests.ofService = true
			service.Places = []app.Place{s.requests.listed("request"), replies.listed("reply")}
			service.RewriteRequest = s.requests.rewriteMessage
		}
	})
	return s.err
}
