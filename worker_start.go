package keelhaul

import (
	"encoding/json"
	"sync"

	"github.com/keelhaul/keelhaul/internal/worker/goworker"
)

// workerStart is what a node has read at its own start. Its Go workers take it from the node, and not from the disk,
// where the next release's may lie by then.
type workerStart struct {
	Manifest []byte // of the worker in another language, if any
	Settings []byte // the text of --config, if any
}

func (s workerStart) encode() []byte {
	text, _ := json.Marshal(s) // bytes always can be
	return text
}

// givenByNode is for such a worker.
var givenByNode = sync.OnceValues(func() (s workerStart, _ error) {
	text, err := goworker.Given()
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	return s, err
})
