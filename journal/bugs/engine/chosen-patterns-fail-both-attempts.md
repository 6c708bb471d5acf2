# Chosen patterns could fail both attempts of a job

The developers, who are models, derived it in input-identity.md. No input that shows it was built: that takes thousands of full-size trials.

**Cause.** Patterns can be chosen to collide under the public coefficients of the first attempt, and the second attempt of a very large job
collides by chance with a probability of up to 2^-10.8. Two failures failed the job, and freed its input.

**Fix.** Seven attempts, from one constant for the cluster and for `minimize`. The last six have independent coefficients, so all fail
with a probability below 2^-64. Chosen patterns can still force the second attempt, which costs time only.

**Cost.** A job on hardware that corrupts every attempt takes 3.5 times as long to fail.

**Test.** `CommitterTest.FailedVerificationGetsSixNewAttemptsFromTheStart`.
