# The console called a command refused after its outcome had been unknown

- **Found by** the authors, while checking status 401 after an unknown outcome. That case was correct: the outcome stays unknown, also across the sign-out.
- **Symptom:** If the account had lost its role, Retry showed "Refused" and forgot the command, which may have taken effect.
- **Cause:** Status 403 was compared only with the unanswered attempts of the same call.
- **Fix:** Retry, and a resubmission with the same `request_id`, count as following an unanswered attempt.
- **Test:** `keeps an outcome unknown if its %s gets status 403`.
