package seatmodel_test

import _ "instep/internal/selftest/lowpriority"
