package table

import _ "instep/internal/selftest/lowpriority"
