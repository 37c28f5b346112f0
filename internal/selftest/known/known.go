// Package known marks the tests of the README's known issues, which are expected to fail.
package known

import "testing"

// Issue ends a test that shows the open bug of journal/bug-NAME.md. wrong says how the bug showed.
// If it is nil the test fails, so that the test and the README are changed along with the fix.
func Issue(t testing.TB, name string, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatalf("the known issue %s did not show: make this test require that, and take the issue out of README.md", name)
	}
	t.Skipf("known issue %s: %v", name, wrong)
}
