# A task file's 2.0 was not a whole number

**Found by** an independent test of the operator's tools.

**Symptom.** `max-attempts: 2.0` and `array: 2.0`, as a script's JSON or YAML writer may spell them, were refused as "not a whole number".

**Cause.** Counts were parsed as digits only, unlike sizes and unlike the API's JSON.

**Fix.** A count is any number whose value is whole and in range. It costs nothing.

**Test.** `TestWholeNumberMayHaveAFractionOrAnExponent`.
