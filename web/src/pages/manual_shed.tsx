import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { CommandForm, type FormValues, NumberField } from "../components/form";
import { Panel } from "../components/panel";
import { FrequencyPanel } from "../panels/frequency";
import { ProgramProgress } from "../panels/program";
import { useResource } from "../polling";

function makeShedCommand(values: FormValues): Command {
  const mw = Number(values.mw);
  return {
    path: "/shed",
    body: { mw },
    title: `Shed ${mw} MW`,
    confirmation:
      "This opens breakers and disconnects customers. It adds to any manual shed that is running.",
  };
}

export function ManualShedPage() {
  const poll = useResource<Schemas["RestoreState"]>("/restore", { limit: 0 });
  return (
    <main class="manual-shed">
      <Panel title="Manual shed" poll={poll}>
        <p>
          Opens feeders in rank order until the total is nearest to the amount. Protected,
          inhibited, exporting and unreachable feeders are skipped.
        </p>
        <CommandForm submitLabel="Shed" makeCommand={makeShedCommand}>
          <NumberField label="Amount in MW" name="mw" required />
        </CommandForm>
        <ProgramProgress name="Manual shed" program={poll.data?.manual_shed} />
      </Panel>
      <FrequencyPanel />
    </main>
  );
}
