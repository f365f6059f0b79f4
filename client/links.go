package client

import (
	"net/http/httptrace"
	"sync"
	"time"
)

// links are the open connections to one node.
//
// A balancer or a firewall may lead new connections to a sound node while the old ones stay silent. Each
// attempt and each probe would then wait on another idle one, and net/http closes those only for all nodes at once.
type links struct {
	mu   sync.Mutex
	open map[*link]usage
}

type usage struct {
	requests int       // under way; the next may be counted before the last is let go
	latest   time.Time // when that changed
}

func (s *links) add(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[*link]usage{}
	}
	s.open[l] = usage{latest: time.Now()}
}

func (s *links) remove(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, l)
}

// trace counts one request on the connection that it gets.
func (s *links) trace(connected func(*link)) *httptrace.ClientTrace {
	var by *link
	count := func(l *link, change int) {
		if u, ok := s.open[l]; ok {
			s.open[l] = usage{u.requests + change, time.Now()}
		}
	}
	return &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			connected(linkOf(got.Conn))
			s.mu.Lock()
			defer s.mu.Unlock()
			by = linkOf(got.Conn)
			count(by, +1)
		},
		PutIdleConn: func(error) {
			s.mu.Lock()
			defer s.mu.Unlock()
			count(by, -1)
		},
	}
}

// closeIdle closes those that nothing has used after that time. One that has answered since then is sound.
func (s *links) closeIdle(since time.Time) {
	var idle []*link
	s.mu.Lock()
	for l, u := range s.open {
		if u.requests == 0 && !u.latest.After(since) {
			idle = append(idle, l)
		}
	}
	s.mu.Unlock()
	for _, l := range idle {
		l.Close()
	}
}
