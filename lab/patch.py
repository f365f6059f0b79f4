import os,sys
def sub(p,a,b):
    s=open(p).read(); assert a in s,(p,a); open(p,'w').write(s.replace(a,b,1))
P='vendor/github.com/cockroachdb/pebble/v2/'
open(P+'lab.go','w').write('''package pebble
import ("fmt";"os";"time";"runtime/metrics")
func Lab(f string, a ...any) {
 p:=os.Getenv("LABLOG"); if p=="" {return}
 w,_:=os.OpenFile(p,os.O_APPEND|os.O_CREATE|os.O_WRONLY,0644); defer w.Close()
 fmt.Fprintf(w,"%d %s\\n",time.Now().UnixMilli(),fmt.Sprintf(f,a...))
}
func labNow() time.Time {return time.Now()}
func labMs(t time.Time) int64 {return time.Since(t).Milliseconds()}
func labAssist() float64 { s:=[]metrics.Sample{{Name:"/gc/cycles/total:gc-cycles"}}; metrics.Read(s); return float64(s[0].Value.Uint64())}
func labRes() int64 { var m,p int64; t,_:=os.ReadFile("/proc/self/statm"); fmt.Sscan(string(t),&m,&p); return p>>8 }
''')
sub(P+'db.go','	d.maybeInduceWriteStall(b)\n\n	var newLogNum','	l0:=labNow()\n	d.maybeInduceWriteStall(b)\n\n	var newLogNum')
sub(P+'db.go','	d.rotateMemtable(newLogNum, logSeqNum, immMem, minSize)\n	if b != nil && b.flushable == nil {','	lw:=labMs(l0); lr:=labRes(); l1:=labNow()\n	d.rotateMemtable(newLogNum, logSeqNum, immMem, minSize)\n	Lab("rot %d %d %d %d",d.mu.mem.mutable.totalBytes()>>20,lw,labMs(l1),labRes()-lr)\n	if b != nil && b.flushable == nil {')
sub('internal/disk/guard.go','	err := do()\n','	l0:=time.Now()\n	err := do()\n	if d:=time.Since(l0); d>15*time.Millisecond { pebble.Lab("io %s%s %d",verb[:2],path[len(path)-3:],d.Milliseconds()) }\n')
sub('internal/disk/guard.go','import (','import (\n"github.com/cockroachdb/pebble/v2"')
sub('internal/bench/meter.go','	m.counts.AllEvents++\n','	m.counts.AllEvents++\n	if wait>25*time.Millisecond && m.measures(due) { slow=append(slow,[2]int64{due.UnixMilli(),now.UnixMilli()}) }\n')
sub('internal/bench/meter.go','	result.Departure =','	if w,err:=os.OpenFile(os.Getenv("LABLOG"),os.O_APPEND|os.O_CREATE|os.O_WRONLY,0644); err==nil { fmt.Fprintf(w,"%d zero\\n",m.zero.UnixMilli()); for _,s:=range slow {fmt.Fprintf(w,"%d slow %d\\n",s[0],s[1])}; w.Close() }\n	result.Departure =')
sub('internal/bench/meter.go','import (','import (\n"os"\n"fmt"')
open('internal/bench/meter.go','a').write('var slow [][2]int64\n')
B='cmd/keelhaul/bench.go'
sub(B,'[]bench.Workload{open, saturated} {','[]bench.Workload{open} {')
sub(B,'			err = c.print(map[string]*bench.Result{"open"','			results[1]=results[0]\n			err = c.print(map[string]*bench.Result{"open"')
sub(B,'			open.Rate = 20_000\n','			open.Rate = 20_000\n			if d,e:=time.ParseDuration(os.Getenv("LABDUR")); e==nil {open.Duration=d}\n')

sub(B,'			open.Rate = 20_000\n','			open.Rate = 20_000\n			if os.Getenv("LABSAT")!="" {open=saturated}\n')
sub(P+'db.go','	d.rotateMemtable(newLogNum, logSeqNum, immMem, minSize)\n	Lab("rot %d %d %d %d",d.mu.mem.mutable.totalBytes()>>20,lw,labMs(l1),labRes()-lr)','	ln:=labNew.Load()\n	d.rotateMemtable(newLogNum, logSeqNum, immMem, minSize)\n	Lab("rot %d %d %d %d %d",d.mu.mem.mutable.totalBytes()>>20,lw,labMs(l1),labRes()-lr,labNew.Load()-ln)')
sub(P+'db.go','		d.memTableCount.Add(1)\n','		d.memTableCount.Add(1); labNew.Add(1)\n')
open(P+'db.go','a').write('var labNew atomic.Int64\n')
M=P+'internal/manual/manual_nocgo.go'
sub(M,'import "unsafe"','import ("unsafe";"os";"syscall")\nvar mm=os.Getenv("MMAP")!=""')
sub(M,'	slice := make([]byte, n)\n','	var slice []byte\n	if mm && purpose==MemTable { slice,_=syscall.Mmap(-1,0,int(n),3,syscall.MAP_ANON|syscall.MAP_PRIVATE) } else { slice=make([]byte,n) }\n')
sub(M,'	recordFree(purpose, b.n)\n','	recordFree(purpose, b.n)\n	if mm && purpose==MemTable && b.n>0 { syscall.Munmap(b.Slice()) }\n')
if os.path.exists('internal/disk/sync.go'):
    S='internal/disk/store.go'
    sub(S,'import (','import (\n"os"\n"context"\n"runtime/debug"')
    sub(S,'	o := &pebble.Options{','	if os.Getenv("CAP")!="" {memTable=32<<20}\n	o := &pebble.Options{')
    sub(S,'		d.failStore(err)\n		opened <- db','		if p:=os.Getenv("PRIME"); err==nil && p!="" {err=prime(db,options.MemTableSize,p=="2")}\n		d.failStore(err)\n		opened <- db')
    open(S,'a').write("""
func prime(db *pebble.DB, full uint64, free bool) error {
	span := pebble.KeyRange{Start: []byte{0xfe}, End: []byte{0xfe, 1}}
	for size := uint64(256<<10); size < 2*full; size *= 2 {
		if free { debug.FreeOSMemory() }
		if err := errors.Join(db.Set(span.Start, nil, pebble.NoSync), db.Excise(context.Background(), span)); err != nil { return err }
		for db.Metrics().MemTable.Count > 1 { runtime.Gosched() }
	}
	m:=db.Metrics().MemTable
	pebble.Lab("primed %d %d", m.Size>>20, m.ZombieSize>>20)
	return nil
}
""")
    W='internal/replication/writer.go'
    sub(W,'import (','import (\n"os"')
    sub(W,'		w.rest(rest)\n','		w.rest(rest)\n		if serial { <-acked }\n')
    sub(W,'		r.batch.Close()\n','		r.batch.Close()\n		if serial { acked<-true }\n')
    open(W,'a').write('var serial,acked=os.Getenv("SERIAL")!="",make(chan bool,1)\n')
    sub('internal/env/quiet_linux.go','const maxQuiet = 16 << 10','var maxQuiet = map[bool]int{true:16<<10}[os.Getenv("LOUD")==""]')
    sub('internal/journal/gather.go','	if t.ahead > burst ||','	if always || t.ahead > burst ||')
    sub('internal/journal/gather.go','import "time"','import ("os";"time")\nvar always=os.Getenv("GATHER")!=""')
