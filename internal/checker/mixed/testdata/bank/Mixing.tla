---- MODULE Mixing ----
CONSTANT Den
InMixedModel == FALSE
====
