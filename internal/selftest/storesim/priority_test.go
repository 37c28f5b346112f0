package storesim_test

import _ "instep/internal/selftest/lowpriority"
