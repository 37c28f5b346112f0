package project_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"instep/internal/model/project"
	"instep/runtime/declare"
)

func TestTheLibrarysPortCannotBeOpenedToAnyRequest(t *testing.T) {
	settings := "extends = 'replication'\nroot = 'own.tla'\n[resource.clients]\nprotocol = 'json'\n" +
		"command = []\nanswer = []\nrouted_by = ''\nis_read = ''\n[resource.clients.backup]\n"
	for field := range reflect.TypeFor[declare.Backup]().Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		settings += key + " = ''\n"
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, project.FileName), []byte(settings), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := project.Open(dir); !strings.Contains(fmt.Sprint(err), "must keep its library's protocol") {
		t.Errorf("the error is %v", err)
	}
}
