# A history in another form let an unsafe upgrade pass

**Found by** a model, when the check of the way back to 0.4.0 said that the store alone broke `RepliesExplainTheLog`.

**Cause.** A violation with deployed values does not count if one version has a violation by itself there. The mixed model makes old steps keep their ghosts in the new form, and that edit stayed in the old version.
Searched alone, that could then break its own properties, which excused the mixed model. A small design whose replicas disagree only with the deployed fee got `ok`, once its edit was accepted.

**Fix.** The edit is undone once the mixed model is made.

**Test.** `TestAHistoryInAnotherFormExcusesNoViolation`.
