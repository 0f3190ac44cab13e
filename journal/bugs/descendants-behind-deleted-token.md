# `token delete` did not list a token that descended through a deleted one

**Found by** the review of the known issues.

**Symptom.** After a token's replacement, its successor was missing from the list of its first creator's descendants.

**Cause.** A token stored only its direct creator. Storing all ancestors had been rejected, because the list would grow with each replacement.

**Fix.** A token stores the ancestors that exist at its creation. A deleted token is never deleted again, so it can be left out, and 100 replacements leave two names.

**Remains.** No record has the creator of a token of 19bcf43, or the ancestors behind the creator of a token of 0.2.0.

**Test.** `directory.TestCreatedTokensAreFoundThroughDeletedOnes`.
