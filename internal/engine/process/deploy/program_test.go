package deploy

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The test changes its process's user, so it runs in one of its own.
func TestAUsersProgramNeverRunsAsTheOperator(t *testing.T) {
	const variable, user = "INSTEP_TEST_USERS_FOLDER", 54321
	dir := os.Getenv(variable)
	if os.Geteuid() != 0 {
		t.Skip("only root can act for another user")
	} else if dir == "" {
		dir = t.TempDir()
		if err := os.Chown(dir, user, user); err != nil {
			t.Fatal(err)
		}
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env, child.Dir = append(os.Environ(), variable+"=."), dir
		if said, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return
	}
	_ = ActForUser(dir) // it complains that the user cannot reach the folder, and has changed user by then
	who := func() (string, error) {
		id, err := Program(t.Context(), "id", "-u").Output()
		return strings.TrimSpace(string(id)), err
	}
	if id, err := AsOperator("/", who); err == nil {
		t.Errorf("the program ran as user %s", id)
	}
	_, _ = AsOperator("/", func() (any, error) {
		if id, err := AsUser(who); id != "54321" || err != nil || os.Geteuid() != 0 {
			t.Errorf("the program ran as user %q with %v, and the tool goes on as %d", id, err, os.Geteuid())
		}
		return nil, nil
	})
}
