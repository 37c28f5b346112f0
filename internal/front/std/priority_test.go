package std_test

import _ "instep/internal/selftest/lowpriority"
