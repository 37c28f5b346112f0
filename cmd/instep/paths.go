package main

import (
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"instep/internal/engine/process/deploy"
)

// enterFolder makes root the owner of the cluster folder that a command has named, or named a file in, before the command touches it.
// Arguments that are tagged as paths keep their meaning, though that owner may be unable to enter the current folder,
// and though package filepath drops "x/.." as text.
func enterFolder(call *kong.Context) error {
	dir := ""
	for _, flag := range call.Flags() {
		if flag.Name == "dir" && flag.Set {
			dir = flag.Target.String()
		}
	}
	for _, name := range pathsOf(call) {
		if dir == "" {
			dir = deploy.UsersClusterAround(*name)
		}
	}
	absolute := map[*string]string{}
	for _, name := range pathsOf(call) {
		// The folder's owner must not be able to send root out of the folder, by a link in it.
		if whole, err := deploy.Absolute(*name); err == nil && (dir == "" || !deploy.IsWithin(*name, dir) || deploy.IsWithin(whole, dir)) {
			absolute[name] = whole
		}
	}
	if dir != "" {
		if err := deploy.ActForUser(dir); err != nil {
			return err
		}
	}
	for name, whole := range absolute {
		if deploy.ActsForUser() || strings.Contains(*name, "/..") {
			*name = whole
		}
	}
	return nil
}

// pathsOf gives the names of files and folders that a command line has.
func pathsOf(call *kong.Context) (names []*string) {
	var values []*kong.Value
	for _, flag := range call.Flags() {
		values = append(values, flag.Value)
	}
	if command := call.Selected(); command != nil {
		values = append(values, command.Positional...)
	}
	for _, v := range values {
		if !v.Tag.Has("path") {
			continue
		} else if v.Target.Kind() == reflect.String {
			names = append(names, v.Target.Addr().Interface().(*string))
			continue
		}
		list := v.Target.Interface().([]string)
		for i := range list {
			names = append(names, &list[i])
		}
	}
	return slices.DeleteFunc(names, func(name *string) bool { return *name == "" || *name == "-" })
}
