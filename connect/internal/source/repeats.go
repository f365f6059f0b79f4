package source

import (
	"bytes"
	"sync"

	"github.com/keelhaul/keelhaul/client"
)

// underWay keeps the client from having two messages with one id. It would call any rejection of the second
// doubtful, and so would the next run's, since that reads the same two records.
type underWay struct {
	mu    sync.Mutex
	sends map[messageID]*sending
}

type messageID struct{ key, id string }

type sending struct {
	name    string
	body    []byte
	repeats []func(error)
}

// join has done called with a message's answer. It returns what to call with that answer, or nil
// if the same message is under way already. If another has the id, it waits for that one's answer.
func (u *underWay) join(m client.Message, done func(error)) (answer func(error)) {
	id := messageID{m.Key, m.ID}
	u.mu.Lock()
	defer u.mu.Unlock()
	for first := u.sends[id]; first != nil; first = u.sends[id] {
		if first.name == m.Name && bytes.Equal(first.body, m.Body) {
			first.repeats = append(first.repeats, done)
			return nil
		}
		answered := make(chan struct{})
		first.repeats = append(first.repeats, func(error) { close(answered) })
		u.mu.Unlock()
		<-answered
		u.mu.Lock()
	}
	s := &sending{name: m.Name, body: m.Body}
	u.sends[id] = s
	return func(err error) {
		u.mu.Lock()
		delete(u.sends, id)
		u.mu.Unlock()
		done(err)
		for _, repeat := range s.repeats {
			repeat(err)
		}
	}
}
