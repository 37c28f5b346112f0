package host_test

import _ "instep/internal/selftest/lowpriority"
