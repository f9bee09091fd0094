# A list of named planner passes

**Problem.** `JobCompiler::AddQuery` nested about 20 rewrites and validations in five expressions. Their order, and which of them belong to a query's
identity, had to be read from the parentheses. Only the SQL fuzzer checked a plan, only at the end, and only its Calcs and unions.

**Design.** `kPasses` in `src/sql/planner/passes.cpp` names each pass. With `CompileOptions::verifies_passes`, `VerifyRelation` and `VerifyPlan` run after binding
and after each pass, and a violation names the pass. The planner's tests, the SQL fuzzer and the recorded plans set it.

| Option | Verdict |
|---|---|
| Two lists of pure functions, for relations and for operators | Rejected: nine passes read the sink, the settings or the bound relation, and the order of validations decides which error a query gets. |
| One list over one state | Chosen. Adapters show whether a rewrite changes the identity (`RewriteBothRoots`) or only execution (`RewriteRoot`). |
| Verify in every build | Rejected without a measurement: it walks each query once for each pass, and a false assertion would stop a stored job. |

**Result.** All 2,306 recorded plans were unchanged and passed. The first new pass, `CheckComparedSurrogates`, left a Calc above a Calc in some of them, and the assertion named it.
