package check

import _ "instep/internal/selftest/lowpriority"
