package streammodel_test

import _ "instep/internal/selftest/lowpriority"
