# Bug 393: a SUM of IF beside a DOUBLE sum does not resume

Found by the tester of the fixes to casts. It is a remainder of bug 376.

**How it showed.** With a NOT NULL DOUBLE `dn`, release 0.2.0 has Flink's rows for `SUM(IF(b, 1, 0)), SUM(dn)` under ROLLUP or below a second window. The unchanged job is refused at the upgrade
as another job, and the changelog names only a floating-point SUM of IF. TRUNCATE of a NOT NULL DECIMAL has the same effect. CASE for IF, or TRY_CAST around TRUNCATE, keeps the state.

**Cause,** from the code and `explain`: `has_exact_cost_` applies Flink's nullability to all terms, also for `WideSumNullability::kSaved`. So the plan loses the SUM0 accumulators of its check.

**Attempt.** Restricting `has_exact_cost_` to `kExact` left five of 105 probes unresumable, all with TRUNCATE. Of 252 further jobs of 0.2.0, 22 more
resumed, but 11 no longer did, such as a SUM of IF beside STDDEV_POP below a second window. So it was not kept. Using the saved nullability for all terms is untried.

**Test.** `test_sum_of_if_beside_double_sum_resumes`.

**The refusal** now names the rewrite. Of 72 jobs that 0.2.0 finished, with 6 summands, 6 neighbouring aggregates and 2 shapes, 8 are refused, all under ROLLUP. The TRY_CAST must have
exactly the summand's type: for `TRUNCATE(DECIMAL(19, 4), 2)` only DECIMAL(18, 2) kept the state, so the manual gives that example.
With that type, the rewrites resume all 8.

**Second attempt, which needs stored plans.** Admission compiles the job again with the restriction of the first attempt, and takes that plan for a query only if the checkpoint has its
fingerprint. So no job that resumes can stop resuming. On a prototype of stored plans, the 3 refused jobs with IF resumed unchanged, the 5 with TRUNCATE still needed the rewrite, and the other 64
were unaffected. All were finished jobs, so no open window was restored.

**Fix.** That attempt is `migration/earlier_aggregate_forms.cpp`. It runs only for a store that no release after 0.2.0 has admitted, so an ordinary edit does not compile twice.
The forms with TRUNCATE keep their refusal, which names the rewrite. The 72 jobs were not run again.
