package project_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/model/project"
)

func TestASettingThatWouldBeLostInAMergeIsRefused(t *testing.T) {
	for settings, isRefused := range map[string]bool{
		"[[Check]]\nconfig = 'own.cfg'":                 true,
		"[Constants]\nReplicas = '3'":                   true,
		"[[resource.clients.Command]]\nsyntax = 'PING'": true,
		"[[resource.clients.command]]\nSyntax = 'PING'": true,
		"Durable = true":                                true,
		"[constants]\nReplicas = '3'\nreplicas = '2'":   false,
	} {
		dir := t.TempDir()
		for name, text := range map[string]string{"M.tla": "---- MODULE M ----\n====", project.FileName: "extends = 'replication'\nroot = 'M.tla'\n" + settings} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := project.Open(dir); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "is spelt") {
			t.Errorf("%s gives %v", settings, err)
		}
	}
}
