package disk

import "io"

// A Gate bounds how many reads are under way. Each that has entered closes it once.
type Gate interface {
	Enter()
	io.Closer
}

// smallRow is the size up to which a row from memory costs its reader no more than a goroutine does.
const smallRow = 8 << 10

// GetThrough is [Store.Get] for a caller that bounds its reads. It enters the gate only before it reads a file, or hands
// out a large row, and the result's closer then leaves it. Most reads are of a new id, which memory rules out.
// Were those to queue behind the others, a slow device or a robbed processor would hold up every turn.
func (s *Store) GetThrough(gate Gate, key []byte) ([]byte, io.Closer, error) {
	entered := false
	enter := func() {
		if !entered {
			gate.Enter()
			entered = true
		}
	}
	value, closer, err := s.get(key, enter)
	if len(value) > smallRow {
		enter()
	}
	switch {
	case !entered:
		return value, closer, err
	case err != nil:
		_ = gate.Close()
		return nil, nil, err
	case closer == nothingToClose:
		return value, gate, nil
	}
	return value, bothClosers{closer, gate}, nil
}

type bothClosers struct{ row, gate io.Closer }

func (c bothClosers) Close() error {
	defer c.gate.Close()
	return c.row.Close()
}
