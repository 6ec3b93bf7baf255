# A form that was submitted again after "Outcome unknown" acted twice

**Found.** A model's review of the project's own records. The manual admitted it.

**Cause.** Each submission had a new `request_id`.

**Fix.** A shed, restore or settings change that equals one with no known outcome is sent with that one's id and time,
also after a reload. Dismissing the notice ends that.

**Tests.** "sends a resubmitted shed with the request_id of the one whose outcome is unknown", in
web/tests/commands.test.ts.
