from ed import *
sub('internal/storage/disk/tablesyncs.go','	f.size += len(p)\n','	f.size += len(p)\n	narrow(len(p))\n')
open('internal/storage/disk/narrow.go','w').write('''package disk
import ("os";"strconv";"sync";"time")
var narrowRate, _ = strconv.Atoi(os.Getenv("DISK_MBS"))
var narrowMu sync.Mutex
var narrowFree time.Time
func narrow(n int) {
 if narrowRate == 0 { return }
 narrowMu.Lock()
 if floor := time.Now().Add(-10*time.Millisecond); narrowFree.Before(floor) { narrowFree = floor }
 narrowFree = narrowFree.Add(time.Duration(n)*time.Microsecond/time.Duration(narrowRate))
 until := narrowFree
 narrowMu.Unlock()
 time.Sleep(time.Until(until))
}
''')
rx('internal/replication/store.go',r'cmp.Or\(c.LogBytes, [^)]*\)','8<<20')
