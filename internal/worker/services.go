package worker

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// services keeps one provider's bug from stopping the calls to all other services.
//
// They share one worker. A service that has a call in it as it ends is given workers of its own, until it has lost
// no call for [guiltyFor]. There the [suspects] among its calls are told apart.
type services struct {
	stopped context.Context
	cfg     Config
	shared  *caller

	mu  sync.Mutex
	own map[string]*ownWorkers
}

type ownWorkers struct {
	*suspects
	until time.Time
}

func newServices(stopped context.Context, cfg Config) *services {
	return &services{stopped: stopped, cfg: cfg, shared: newCaller(stopped, cfg), own: map[string]*ownWorkers{}}
}

// serviceOf returns a request's first field.
func serviceOf(request []byte) string {
	service, _, _ := bytes.Cut(request, []byte{'\t'})
	return string(service)
}

func (s *services) call(ctx context.Context, request []byte) ([]byte, error) {
	service, call := serviceOf(request), s.shared.call
	s.mu.Lock()
	if own := s.own[service]; own != nil && time.Now().Before(own.until) {
		call = own.call
	}
	s.mu.Unlock()

	answer, err := call(ctx, request)
	if _, ended := err.(*app.Raised); ended || errors.Is(err, app.ErrInterrupted) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.own[service] == nil {
			s.own[service] = &ownWorkers{suspects: newSuspects(s.stopped, s.cfg)}
		}
		s.own[service].until = time.Now().Add(guiltyFor)
	}
	return answer, err
}

func (s *services) allOwn() []*ownWorkers {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.own))
}

// tidy ends the workers that have grown too large, and a service's own once they are idle.
func (s *services) tidy() {
	s.shared.checkMemory()
	for _, own := range s.allOwn() {
		own.tidy()
	}
}

// close follows the end of stopped.
func (s *services) close() {
	s.shared.close()
	for _, own := range s.allOwn() {
		own.close()
	}
}
