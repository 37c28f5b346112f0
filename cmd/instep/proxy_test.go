package main

import (
	"reflect"
	"testing"
	"time"
)

// redis-rb waits for a second, and then sends the command again.
func TestTheProxyAnswersBeforeAnyStockLibraryResends(t *testing.T) {
	flag, _ := reflect.TypeFor[proxyCmd]().FieldByName("Timeout")
	if timeout, err := time.ParseDuration(flag.Tag.Get("default")); err != nil || timeout > time.Second-leastProxyTimeout {
		t.Errorf("the default is %v, %v", timeout, err)
	}
}
