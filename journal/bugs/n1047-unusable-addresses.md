# N1047: `export --switches` takes addresses that cannot work, and `plan` garbles params

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** A broadcast address, a multicast one, or a camera outside its host's subnet gave settings as usual. A changed list of objects in `params` was shown as `[ us] -> [ us,  us]`.

**Cause.** Only repeated addresses were looked for. Any object was taken for a stage.

**Fix.** Those addresses are refused, by `check-network` too. Params are shown as JSON.

**Test.** `test_what_cannot_be_set_up_is_refused_by_name` and `test_changed_params_are_shown_as_they_are`.
