---- MODULE Naturals ----
\* Nat, + - * \div % ^ .. < <= > >= are built in.
====
