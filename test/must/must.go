// Package must ends a test when a step fails that the test is not about.
package must

import "testing"

// Do ends the test at an error.
func Do(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Get returns a call's value, as in must.Get(os.ReadFile(path)). Go allows no
// other argument beside such a call, so at an error it can only panic.
func Get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
