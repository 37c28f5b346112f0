package mixed_test

import _ "instep/internal/selftest/lowpriority"
