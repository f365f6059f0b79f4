package sealed

import (
	"container/list"
	"strings"
	"sync"
	"time"
)

// seats shares the API's connections among tokens.
//
// A connection begins in the lobby, and takes a seat with its first good token. The lobby has the
// places that the seats leave, and those never take all. So a newcomer always gets to say who it
// is, and strangers are the first to make room for it.
//
// When all seats are taken, the newcomer gets one from a token that is no longer good, or else from
// the token that has most. So one token may use them all, but cannot keep another from its share.
// Failing that, it gets one from its own token's connection that has been idle longest.
type seats struct {
	lobby     *Lobby
	places    int // of seats and lobby together
	lobbySize int
	good      func(token string) bool

	mu      sync.Mutex
	taken   int
	holders map[string]*list.List // of *visit, oldest first, by token
}

// most leaves a sixteenth of the places to the lobby.
func (s *seats) most() int { return s.places - max(s.places/16, 1) }

// take seats a visit under a token, or moves it to that one. It reports false if there is no seat.
func (s *seats) take(v *visit, token string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v.gone {
		return false
	}
	if s.vacate(v); s.taken >= max(s.most(), 1) {
		loser := s.loser(token)
		if loser == nil {
			return false
		}
		s.vacate(loser)
		loser.gone = true
		loser.Conn.Close()
	}
	v.token = strings.Clone(token) // it is part of a request's head
	if s.holders[v.token] == nil {
		s.holders[v.token] = list.New()
	}
	v.seat = s.holders[v.token].PushBack(v)
	s.count(+1)
	s.lobby.Leave(v.Conn)
	return true
}

// loser is the connection that must make room for one of a token's, or nil. An idle one is preferred.
func (s *seats) loser(token string) *visit {
	var from *list.List
	most := 1 // to take from a token that has just one more would only swap the two
	if own := s.holders[token]; own != nil {
		most += own.Len()
	}
	for other, held := range s.holders {
		if !s.good(other) {
			from = held
			break
		} else if held.Len() > most {
			from, most = held, held.Len()
		}
	}
	if from == nil {
		return longestIdle(s.holders[token])
	}
	for seat := from.Back(); seat != nil; seat = seat.Prev() {
		if v := seat.Value.(*visit); v.rests.Load() != 0 {
			return v
		}
	}
	return from.Back().Value.(*visit)
}

// idleAfter is longer than the pauses of a connection that is in use. To close those would only multiply handshakes.
const idleAfter = 2 * time.Second

// longestIdle returns nil unless one of the visits has been idle for that long. They may be nil.
func longestIdle(visits *list.List) (idlest *visit) {
	if visits == nil {
		return nil
	}
	since := time.Now().Add(-idleAfter).UnixNano()
	for seat := visits.Front(); seat != nil; seat = seat.Next() {
		v := seat.Value.(*visit)
		if rests := v.rests.Load(); rests != 0 && rests <= since {
			idlest, since = v, rests
		}
	}
	return idlest
}

// leave is for a connection that has closed. It may be repeated.
func (s *seats) leave(v *visit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v.gone = true
	s.vacate(v)
	s.lobby.Leave(v.Conn)
}

func (s *seats) vacate(v *visit) {
	if v.seat == nil {
		return
	}
	held := s.holders[v.token]
	if held.Remove(v.seat); held.Len() == 0 {
		delete(s.holders, v.token)
	}
	v.seat = nil
	s.count(-1)
}

func (s *seats) count(change int) {
	s.taken += change
	s.lobby.resize(max(min(s.lobbySize, s.places-s.taken), 1))
}
