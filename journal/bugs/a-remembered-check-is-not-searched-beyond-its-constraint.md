# A remembered check was not searched beyond its constraint

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A second `build` did not name the step that fails beyond a constraint.

**Cause.** The saved pass lacked the counts of dropped steps.

**Fix.** It has them.

**Test.** `TestBuildNamesAConstraintBeyondWhichAStepFails` builds twice.
