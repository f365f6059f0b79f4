//go:build unix

package transport

import (
	"fmt"
	"log/slog"
	"runtime"
	"syscall"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// loopback starts a node on real sockets that echoes calls and takes every other node to be at addr.
func loopback(b *testing.B, id ident.Node, addr string) *Transport {
	t := must(New(Config{
		Env: env.System(slog.Default()), Listen: "127.0.0.1:0", Self: id,
		Cluster: func() ident.Cluster { return 1 },
		Resolve: func(ident.Node) (string, bool) { return addr, true },
	}))
	t.HandleCall(kindEcho, func(_ ident.Node, payload []byte, answer func([]byte)) { answer(payload) })
	t.Start()
	b.Cleanup(t.Close)
	return t
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkCall echoes 300 bytes. CPU time is that of both ends.
func BenchmarkCall(b *testing.B) {
	for _, inFlight := range []int{1, 16, 1024} {
		b.Run(fmt.Sprint(inFlight, "-in-flight"), func(b *testing.B) {
			caller := loopback(b, 1, loopback(b, 2, "").Addr().String())
			payload, slots := pattern(300), make(chan struct{}, inFlight)
			done := func(_ []byte, err error) {
				if err != nil {
					b.Error(err)
				}
				<-slots
			}
			b.ReportAllocs()
			began := cpuTime()
			for b.Loop() {
				slots <- struct{}{}
				caller.Go(2, kindEcho, payload, time.Time{}, done)
			}
			for range inFlight {
				slots <- struct{}{}
			}
			report(b, caller, began)
		})
	}
}

// BenchmarkIdleConnection reports the memory that one holds, at both ends together.
func BenchmarkIdleConnection(b *testing.B) {
	const peers = 300
	held := func() float64 {
		runtime.GC()
		runtime.GC() // the second empties the pools
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	addr := loopback(b, 1, "").Addr().String()
	var callers []*Transport
	for id := range ident.Node(peers) {
		callers = append(callers, loopback(b, 2+id, addr))
	}
	before := held()
	for b.Loop() {
		for _, c := range callers {
			must(c.Call(b.Context(), 1, kindEcho, pattern(300)))
		}
	}
	b.ReportMetric((held()-before)/peers, "B/connection")
}

// BenchmarkCallers makes each call from a goroutine that waits for it, as HTTP handlers do.
func BenchmarkCallers(b *testing.B) {
	caller, payload := loopback(b, 1, loopback(b, 2, "").Addr().String()), pattern(300)
	b.SetParallelism(16)
	began := cpuTime()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			must(caller.Call(b.Context(), 2, kindEcho, payload))
		}
	})
	report(b, caller, began)
}

func report(b *testing.B, caller *Transport, began time.Duration) {
	var writes dto.Metric
	caller.metrics.writes.Write(&writes)
	b.ReportMetric(float64(cpuTime()-began)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(b.N)/writes.GetCounter().GetValue(), "calls/write")
}
