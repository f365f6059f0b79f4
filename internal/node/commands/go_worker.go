package commands

import (
	"encoding/json"
	"sync"

	"github.com/keelhaul/keelhaul/internal/worker/goworker"
)

// GoWorkerStart is what a node has read at its own start. Its Go workers take it from the node, and not from the disk,
// where the next release's may lie by then.
type GoWorkerStart struct {
	Manifest []byte // of the worker in another language, if any
	Settings []byte // the text of --config, if any
}

// Encode is for [goworker.Self].
func (s GoWorkerStart) Encode() []byte {
	text, _ := json.Marshal(s) // bytes always can be
	return text
}

// GivenByNode is for such a worker.
var GivenByNode = sync.OnceValues(func() (s GoWorkerStart, _ error) {
	text, err := goworker.Given()
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	return s, err
})
