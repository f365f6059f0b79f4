package env

import (
	"net"
	"testing"
	"time"
)

func TestTheKernelSaysHowLongAConnectionWaited(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	began := time.Now()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := client.Write([]byte("hello")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(300 * time.Millisecond)
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	const tick = 20 * time.Millisecond // the kernel counts in ticks of up to 10 ms
	if waited := InBacklog(server); waited < 300*time.Millisecond-tick || waited > time.Since(began)+tick {
		t.Errorf("it says %v, of %v", waited, time.Since(began))
	}
}
