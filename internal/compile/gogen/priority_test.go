package gogen_test

import _ "instep/internal/selftest/lowpriority"
