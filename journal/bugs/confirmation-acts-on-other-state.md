# A confirmation in the console did something other than it showed

**Found by** an independent model tester of the console.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A removal took a feeder's last tag, while its dialog said that another remained | The command named only the removed tag | It carries `remaining_tag_ids`, and is refused as `preview_changed` if one has gone | `Tags.AreNotRemovedIfOneThatShouldRemainHasGone` |
| End now ended a plan that had replaced the one on screen | The command named no plan, and a replacement keeps the program's id | A plan has an `id`. Resume, End now, Cancel and a replacement carry it as `plan_id` | `RotatingOutageApi.CommandForAReplacedPlanIsRefused` |
| A scheduled plan that was ended reported an end before its start | Only the end moved | The start moves too | `RotatingOutage.EndOfAScheduledPlanDoesNotPrecedeItsStart` |
| An approved inhibit lasted beyond the time shown | Its duration counted from the approval | It counts from the proposal. With under 60 s left, the proposal is outdated | `ChangeControl.ApprovedInhibitEndsAtTheTimeThatItsProposalShows` |
| Enter in the Reason field cancelled the change | Cancel was the form's first submit button | Cancel is no submit button, and still has the initial focus | `confirmation.test.ts` |
| A second Apply made a duplicate proposal | Only an acceptance cleared the form | A proposal clears it too | `confirmation.test.ts` |

**Options.** The console could date a command when its dialog opens, so that the existing order of commands refuses it. A slow operator would then miss
openings with a restore, and a removal by id supersedes nothing. Closing the dialog when a poll shows a change leaves a race of one poll period.

**Cost.** While a leader of the previous release is in office, it refuses the two new keys as unknown. The command line is not affected.
