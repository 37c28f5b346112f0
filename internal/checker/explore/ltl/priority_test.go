package ltl

import _ "instep/internal/selftest/lowpriority"
