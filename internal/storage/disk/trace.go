package disk

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var traced = struct {
	sync.Mutex
	m map[string]int64
}{m: map[string]int64{}}

func trace(name string, n int) {
	traced.Lock()
	traced.m[name] += int64(n)
	traced.Unlock()
}

func init() {
	if os.Getenv("KH_TRACE") == "" {
		return
	}
	go func() {
		for {
			next := time.Now().Truncate(time.Second).Add(time.Second)
			time.Sleep(time.Until(next))
			traced.Lock()
			traced.m["t"] = next.Unix() - 1
			b, _ := json.Marshal(traced.m)
			clear(traced.m)
			traced.Unlock()
			fmt.Fprintf(os.Stderr, "TRACE %s\n", b)
		}
	}()
}

type tracedFile struct {
	vfs.File
	name string
}

func (f tracedFile) Write(p []byte) (int, error) { trace(f.name, len(p)); return f.File.Write(p) }
func (f tracedFile) SyncData() error {
	t := time.Now()
	err := f.File.SyncData()
	trace(f.name+"/n", 1)
	trace(f.name+"/us", int(time.Since(t).Microseconds()))
	return err
}
