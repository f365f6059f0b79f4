package host

import "sync"

// A host that was paused or cut off may have been replaced without knowing it. So nothing that a
// later turn could have changed leaves it, until a commit or [shard.stillHosts] shows that there is no such turn.

// stillHosts asks a majority. After a yes, the disk has every turn that any host had saved before the question.
func (sh *shard) stillHosts() bool {
	return sh.session.Log.Barrier(sh.session.Context()) == nil
}

// unconfirmed is what waits for [shard.stillHosts]. One goroutine asks for all, since a client may repeat thousands of messages at once.
type unconfirmed struct {
	mu      sync.Mutex
	waiting []func(stillHost bool)
	asking  bool
}

// whenConfirmed is stillHosts for a worker, which must not wait. Nor must then.
func (sh *shard) whenConfirmed(then func(stillHost bool)) {
	u := &sh.unconfirmed
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.waiting = append(u.waiting, then); u.asking {
		return
	}
	u.asking = true
	sh.workers.all.Go(func() {
		for waiting := u.take(); waiting != nil; waiting = u.take() {
			stillHost := sh.stillHosts()
			for _, then := range waiting {
				then(stillHost)
			}
		}
	})
}

// take returns nil if the goroutine is to end.
func (u *unconfirmed) take() (waiting []func(bool)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	waiting, u.waiting, u.asking = u.waiting, nil, u.waiting != nil
	return waiting
}
