package sandbox

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

func leaveAGoroutine(in app.Input) (app.Output, error) {
	go func() {
		switch string(in.Body) {
		case "panic":
			time.Sleep(20 * time.Millisecond)
			go panic("no currency")
		case "stay":
			select {}
		}
	}()
	return app.Output{}, nil
}

// A crash that is Late gets the whole handler held, and each of its rehearsals drawn out to a second.
func TestBugOneParkedMessageThrottlesItsHandler(t *testing.T) {
	pool := NewPool(Self)
	defer pool.Close()
	call := handler("leave a goroutine")
	call.Follow = true
	for _, body := range []string{"end", "stay"} {
		call.Input.Body = []byte(body)
		if err := pool.Run(t.Context(), call, time.Minute); err != nil {
			t.Errorf("with a goroutine that is to %s: %v", body, err)
		}
	}
	call.Input.Body, call.Linger = []byte("panic"), true
	if f, _ := pool.Run(t.Context(), call, time.Minute).(*Failure); f == nil || f.Kind != Crashed || f.Late {
		t.Errorf("the crash of its goroutine is not taken for the call's own: %#v", f)
	}
}

func TestOnlyACallWithGoroutinesIsWaitedFor(t *testing.T) {
	var o offspring
	end := make(chan struct{})
	defer close(end)
	o.follow(1, time.Second)
	go func() { <-end }()
	o.follow(2, time.Second)()
	if !o.remain("1") || o.remain("2") {
		t.Errorf("the calls with goroutines are taken to be %v", o.running)
	}
}
