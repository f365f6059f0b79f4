package worker

import (
	"context"
	"io"
	"math"
	"os"
)

// Pinned launches the workers of one release, whatever happens to its files.
//
// A deploy replaces the files and only then restarts the node, which may have to replace a worker in between. So a
// first worker writes all its code into a file, the pin. Each later one gets a copy, and a variable by which its
// library loads that in place of what is on the disk. The second thus sees all that the program reads as it loads, and
// adds that to its copy, which becomes the pin. Only the library knows what is in it.
type Pinned struct {
	// Hello is that of the first worker.
	Hello Hello

	line string
	pin  *os.File
}

// Variable says what to put at the front of a list in a worker's environment.
type Variable struct {
	Name      string `json:"variable"`
	Value     string `json:"value"`
	Separator string `json:"separator"`
}

// Pin runs a line for the shell twice. Those workers take no steps: a file may have changed between its loading and its
// pinning.
func Pin(ctx context.Context, line string) (*Pinned, error) {
	p, err := PinCode(ctx, line)
	if err != nil || p.Hello.Pin.Name == "" {
		return p, err
	}
	pin, err := p.copyPin()
	p.Close()
	if err != nil {
		return nil, err
	}
	p.pin = pin
	second, err := Config{Launch: func(context.Context) (Process, error) { return p.launchWith(pin) }}.start(ctx)
	if err != nil {
		p.Close()
		return nil, err
	}
	second.end()
	return p, nil
}

// PinCode runs only the first worker, which is enough for its [Hello].
func PinCode(ctx context.Context, line string) (*Pinned, error) {
	pin, err := newUnnamedFile()
	if err != nil {
		return nil, err
	}
	first, err := Config{Launch: func(context.Context) (Process, error) { return startCommand(line, pin) }}.start(ctx)
	if err != nil {
		closeAll(pin)
		return nil, err
	}
	first.end()
	return &Pinned{Hello: first.hello, line: line, pin: pin}, nil
}

// Launch is a [Launch].
func (p *Pinned) Launch(context.Context) (Process, error) {
	pin, err := p.copyPin() // since processes that share a file share their position in it
	if err != nil {
		return nil, err
	}
	defer closeAll(pin)
	return p.launchWith(pin)
}

func (p *Pinned) copyPin() (*os.File, error) {
	pin, err := newUnnamedFile()
	if err == nil {
		_, err = io.Copy(io.NewOffsetWriter(pin, 0), io.NewSectionReader(p.pin, 0, math.MaxInt64))
	}
	if err == nil {
		err = pin.Chmod(0o644) // Python opens it anew, maybe as another user. It has no name by which others could.
	}
	if err != nil {
		closeAll(pin)
		return nil, err
	}
	return pin, nil
}

func (p *Pinned) launchWith(pin *os.File) (Process, error) {
	v := p.Hello.Pin
	if v.Name == "" {
		return startCommand(p.line, pin)
	} else if rest := os.Getenv(v.Name); rest != "" {
		v.Value += v.Separator + rest
	}
	return startCommand(p.line, pin, v.Name+"="+v.Value)
}

// Close follows the last launch.
func (p *Pinned) Close() { closeAll(p.pin) }
