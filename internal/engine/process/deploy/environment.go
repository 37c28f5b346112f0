package deploy

import (
	"errors"
	"os"
	"slices"
	"strings"
)

// passedVariables are those that tune a cluster's programs. None of them holds a credential.
var passedVariables = []string{
	"PATH", "TZ", "LANG", "GOGC", "GOMAXPROCS", "GOMEMLIMIT", "GODEBUG", "GOTRACEBACK",
	KeysVariable, "INSTEP_BALANCE", "INSTEP_CLIENT_THREAD",
}

// Environment is that of a program in a cluster's folder. Another user's program gets nothing private of root's.
func Environment() []string {
	if !ActsForUser() {
		return os.Environ()
	}
	passed := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return !slices.Contains(passedVariables, name)
	})
	return append(passed, "HOME="+acting.user.home)
}

// takeEnvironment makes Environment this process's own, for all the programs that it starts or becomes.
func takeEnvironment() (err error) {
	entries := Environment()
	os.Clearenv()
	for _, entry := range entries {
		name, value, _ := strings.Cut(entry, "=")
		err = errors.Join(err, os.Setenv(name, value))
	}
	return err
}
