package conform_test

import _ "instep/internal/selftest/lowpriority"
